# QF7: After restores of two backups, the additions of an undone post are back without a report

State: fixed

Found by the independent tester `stores`, a model. A post overwrote one reading and added 360, and was undone and finalized between two backups. Restoring both, the older first, reported only the overwritten reading.

**Cause.** A finalized undo leaves no layer, and the `restored_ids` of the first restore omit revisions.

**Fix.** A restore also records the spans of its backup's revisions that have added readings, the newest 50,000 of them.

**Cost.** About 35 bytes per such revision in the restore's change.

**Test.** tests/storage/backup/test_finalized_undo.py, and journal/experiments/finds/stores/newer_backup_keeps_undone_post.py.
