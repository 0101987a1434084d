# OP7: a restore accepts a masked unit if the site has run with empty state

State: fixed

Found by the independent tester `lifecycle`, a model.

- **Symptom:** a detector with a true level of 96 got a forecast of 1,157 and no flag.
- **Cause:** the site had written a screening snapshot without its history, and a restore supplied only a missing one.
- **Fix:** if the restore adds readings to a store of another history, the backup's snapshot replaces the site's. It
  goes through a second file, which the site cannot overwrite before it rebuilds its history.
- **Test:** `test_recreated_store_gets_the_screening_snapshot_of_the_backup` in tests/cli/test_changes.py.
