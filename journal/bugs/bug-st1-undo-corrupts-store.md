# ST1: an undo makes an intact store "corrupt"

State: fixed

Found by the independent tester `review`, a model.

- **Symptom:** after `site undo` on a 30 s feed, every command refused the store with "invalid overflow page".
- **Cause:** a large value that is rewritten smaller within one transaction keeps its pages (`mdb_cursor_put`). The page check required
  exactly the pages that the size needs.
- **Fix:** the check takes the page count from the value's header. If the tree's total shows such a value, it reads all headers. Affected
  stores open unchanged. Reading `mdb_freelist_save` and the overwrite path of `mdb_cursor_put` showed no other valid state that it rejects.
- **Test:** `test_values_that_shrink_within_a_transaction_are_accepted` in tests/storage/test_structure.py.
