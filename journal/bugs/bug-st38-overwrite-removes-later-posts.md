# ST38: `restore --overwrite` removes posts that joined a redone change, or were merged

State: fixed

Found by the independent tester `storage`, a model.

- **Symptom:** 720 later posts were absent.
- **Cause:** It gave a change the backup's state although posts had extended it. A replica's merge stored posts as an import.
- **Fix:** A restore reverts no change that posts have extended, and a post joins none that was ever reverted. Replicas no longer merge, so
  the second script cannot set its case up. Merges of 0.5.0 are read as posts.
- **Test:** tests/storage/test_store_model.py, and `test_post_joins_no_change_that_is_being_undone` in tests/storage/test_state_machine.py.
