# ST45: a retried or late post replaces a sum that was completed since

State: fixed

Found by a model, with seed 1458 of tests/storage/test_store_model.py.

- **Symptom:** a post's row was rejected, and a later part completed that interval. The retry with the same key replaced the sum.
- **Cause:** its whole value contradicted the sum, and so added a barrier, although the sum was newer than the post.
- **Fix:** a barrier applies only to sums that are not newer than it.
  Since SJ1's fix, barriers are derived instead. See write-stamps.md.
- **Test:** `test_retried_row_keeps_a_sum_that_was_completed_since` in tests/storage/test_state_machine.py.
