# QC5: A restore takes a backup's qualified ids for gaps

State: fixed

Found by the independent tester `tools`, a model. In a directory from before `--qualify-ids`, it reported no difference, and the backup's values later
replaced corrections (`tools/restore_ignores_qualified_ids.py`).

**Cause.** Ids were matched only if the site itself had qualified them.

**Fix.** A restore into a site with plain ids renames the backup's qualified ones.

**Cost.** None.

**Test.** tests/storage/backup/test_backup.py: `test_backup_with_qualified_ids_differs_from_a_store_without_them`.
