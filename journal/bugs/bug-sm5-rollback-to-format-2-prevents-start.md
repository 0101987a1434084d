# SM5: a site does not start after a rollback to a store of 0.5.0

State: fixed

Found by the independent tester `store-check`, a model. A regression of SL1's fix.

- **Symptom:** if the rollback had lost an import or a post of old readings, each start ended in a `TypeError`.
- **Cause:** the search for the gap's start read stamps from chunks that were not converted, and so had none. A corrupt chunk also ended the start.
- **Fix:** `read_chunks_backward` converts each chunk, as `read_chunk` does. After a corrupt one, the period begins at the newest reading.
- **Tests:** `test_rollback_to_a_store_of_format_2_is_reported` and `test_corrupt_chunk_before_an_import_prevents_no_report` in
  tests/cli/test_loss_reports.py. Both failed without the fix.
