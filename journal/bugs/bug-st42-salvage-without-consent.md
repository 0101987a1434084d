# ST42: a restore accepts a loss without consent

State: fixed

Found by a model that reviewed the fix of ST3.

- **Symptom:** a restore over a corrupt store named the lost periods, replaced the store and exited with 0. The site then served the backup's
  older values, or readings that had been deleted.
- **Cause:** the losses were only printed. Three more losses were not even named: a chunk whose version equaled that in the backup of another
  history; a newer backup's undo history, which no longer took effect; and sums that the backup's outdated parts replaced later.
- **Fix:** it prints the losses, and stops before any change without `--accept-loss` or an answer on a terminal. Unreadable undo history needs no
  consent if no reading changes, since a newer backup can now still supply it. Contradicted parts get barriers.
  Nor does an intact file that is behind its marker need consent: all of it is kept, and the site raises `readings_lost`.
- **Cost:** a script that repairs a store with a real or possible loss needs the option.
- **Tests:** `test_restore_names_a_loss_and_stops_without_consent` in tests/cli/test_changes.py, tests/storage/test_salvage.py, and
  `test_lost_deletion_needs_consent` with the four tests after it in tests/storage/test_backup.py.
