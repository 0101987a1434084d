# DR3: One flipped bit makes a restore replace intact corrections

State: fixed

Found by the independent tester `recovery`, a model. After one appended post of two readings was damaged, 1,000 of 1,000 later corrections had the
backup's value again (`recovery/restore_reverts_intact_corrections.py`).

**Cause.** In a chunk with any lost write, the backup's values replaced all stored ones. The salvage also dropped that chunk's record of pulled
values, so a source then replaced the corrections too.

**Fix.** A value of the backup replaces a salvaged one only if its stamp is later than that value's, and not later than the store's newest. The record
of pulled values stays for the readings that were corrected, deleted or undone.

**Cost.** None.

**Test.** tests/storage/backup/test_backup.py: `test_corrupt_appended_post_reverts_no_intact_correction`,
`test_source_reverts_no_correction_in_a_salvaged_chunk`.
