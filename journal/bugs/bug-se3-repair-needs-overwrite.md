# SE3: the repair of an overwritten chunk needs `--overwrite`

State: fixed

Found by the independent tester `store-final`, a model.

- **Symptom:** a plain restore over one corrupt chunk was refused, and changed nothing. A regression of ST3's fix.
- **Cause:** salvage keeps the chunk's intact older layers, whose values the backup then seemed to replace.
- **Fix:** a corrupt record is taken from the backup if their checksums are equal, or for a zeroed chunk their versions. If it is
  really lost, the replacement of its older layers is not counted, and ST42's consent applies.
- **Tests:** `test_repair_of_an_overwritten_chunk_needs_no_consent` and `test_lost_overwrite_needs_consent_but_reverts_no_other_change` in
  tests/storage/test_backup.py.
