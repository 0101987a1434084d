# OP11: an old backup replaces newer screening state

State: fixed

Found by the independent tester `lifecycle`, a model.

- **Symptom:** a restore of history from before a loss of state, months ago, accepted the unit that was masked since. A regression of OP7's fix.
  At a follower, that fix had no effect.
- **Cause:** the backup's snapshot was installed whatever its age, and only where the command ran.
- **Fix:** it is installed only if the backup's readings reach into the window. It goes through the replicas' log, unless it exceeds 15 MiB.
- **Test:** `test_recreated_store_gets_the_screening_snapshot_of_the_backup` in tests/cli/test_changes.py.
