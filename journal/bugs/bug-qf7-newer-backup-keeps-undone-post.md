# QF7: After restores of two backups, the additions of an undone post are back without a report

State: open

Found by the independent tester `stores`, a model. A post overwrote one reading and added 360, and was undone and finalized between two backups. Restoring both, the older first, reported only the overwritten reading.

**Cause.** A finalized undo leaves no layer, and the `restored_ids` of the first restore omit revisions.

**Fix.** None yet. Restore the newest backup first.

**Test.** tests/storage/backup/test_finalized_undo.py, an expected failure, and journal/experiments/finds/stores/newer_backup_keeps_undone_post.py.
