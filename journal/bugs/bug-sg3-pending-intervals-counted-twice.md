# SG3: a revised post counts `pending_intervals` twice

State: fixed

Found by the independent tester `store-third`, a model.

- **Symptom:** the reply had 4 for 2. A regression of SF1's fix.
- **Cause:** the operations that are applied again added their count again.
- **Fix:** since SG5's fix, no operation is applied again.
- **Test:** `test_corrected_large_post_counts_each_pending_interval_once` in tests/storage/test_posts.py.
