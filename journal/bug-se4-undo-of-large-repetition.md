# SE4: the undo of a large repetition removes what it added

State: open, not reached

Found by the independent tester `store-final`, a model.

- **Symptom:** removing one wrong value from a growing file of 50 hours took an undo of each later post, which removed 36 right readings.
- **Cause:** a post of several operations is one change with all of its cells, so SD1's fix does not apply.
- **Test:** `test_undo_keeps_what_a_large_repetition_has_added` in tests/api/test_readings_endpoint.py, which is expected to fail.
