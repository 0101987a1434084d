# SH6: SF3 recurs if another quantity has a sum

State: fixed

Found by the independent tester `last-store`, a model.

- **Symptom:** an import replaced a posted part of the flow.
- **Cause:** completeness was tested per reading.
- **Fix:** it is tested per quantity.
- **Test:** `test_import_mixes_no_parts_with_a_pending_one_that_it_contradicts` in tests/storage/test_state_machine.py.
