# SK13: a retry changes the speed of a later import

State: fixed

Found by the independent tester `store-review`, a model.

- **Symptom:** 40 became 80. A regression of SJ1's fix.
- **Cause:** the retry exempted a whole value whose barrier already applied.
- **Fix:** it adds an exemption only where a later sum would otherwise be replaced.
- **Test:** `test_retry_revives_no_speed_that_a_later_import_has_invalidated` in tests/storage/test_parts.py.
