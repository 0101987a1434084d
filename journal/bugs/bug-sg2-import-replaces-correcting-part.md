# SG2: SF3 recurs in an interval that has a reading

State: fixed

Found by the independent tester `store-third`, a model.

- **Symptom:** a sum was 95 instead of 12.
- **Cause:** SF3's fix took a part for complete if its interval had any reading.
- **Fix:** it requires a sum of that period.
- **Test:** `test_import_replaces_a_posted_pending_part_only_with_consent` in tests/storage/test_state_machine.py.
