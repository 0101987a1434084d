# QK1: An older backup lists later posts as deleted

State: fixed

Found by the independent tester `late`, a model. It came with the fix of QF2: the printed commands deleted 720 good readings
(`late/older_backup_lists_later_posts.py`).

**Cause.** Any undone change of an earlier restore's backup made all of that restore's readings count as undone, even if the undo had been redone
since.

**Fix.** Only an undo that this backup has finalized counts, and only within that change's span.

**Cost.** None.

**Test.** tests/storage/backup/test_backup.py: `test_older_backup_with_an_undone_import_lists_no_later_post`.
