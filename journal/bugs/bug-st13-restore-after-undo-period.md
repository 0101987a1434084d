# ST13: after 90 days, a restore reverts deletions and corrections

State: open, no fix is possible

Found by the independent tester `review`, a model.

- **Symptom:** Deleted readings returned as gaps, and `--overwrite` reverted posted corrections.
- **Cause:** Both were known only from layers that finalization merged away.
- **Fix:** Tombstones and the origin of each value outlast it. See write-stamps.md.
- **Test:** `test_backup_wins_over_a_finalized_import_but_not_over_a_finalized_post` in tests/storage/test_backup.py, and
  tests/storage/test_store_model.py.
- **Open:** a deletion or undo that 0.5.0 has finalized left no trace, so it equals a gap, and no fix is possible. Take a backup with an
  import x. One store undoes and finalizes x. Another is rolled back to before x, and then imports, undoes and finalizes y. On 0.5.0 both
  have the same bytes in every record, and only the second must get x from the backup.
  `test_older_backup_does_not_revive_what_format_2_has_finalized_as_undone` is expected to fail.
- **In 0.7.0:** What 0.5.0 has finalized is a limit in docs/backups.md. Such readings return as a change that can be undone (`test_import_whose_undo_left_no_trace_returns_as_a_change_that_can_be_undone`). See ../restore-fills-gaps.md.

**Checked again.** The argument holds for what 0.5.0 has finalized, and its expected failure is back.
