# QR7: After a restore, a source's old revision replaces a later correction

State: fixed

Found by the independent tester `record`, a model (`record/source_reverts_correction_after_restore.py`).

**Cause.** Since QE7, a restore leaves a backup's revision out of the source's record, so that the source sends it again. It then counted as new.

**Fix.** The restore notes such revisions in a second record, with the stamp of their write. The source's repetition is stored unless its cell has a later write.

**Cost.** One scan of a chunk's keys for each pulled operation that has a record. Earlier builds ignore the second record.

**Test.** tests/sources/test_repeated_values.py: `test_restored_revision_replaces_no_later_write`.

**Rejected.** Restoring the source's record would bring QE7 back.
