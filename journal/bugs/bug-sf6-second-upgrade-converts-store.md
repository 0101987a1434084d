# SF6: OP4 recurs at a second upgrade

State: fixed

Found by the independent tester `store-second`, a model.

- **Symptom:** an import converted the store of a running 0.5.0, whose next post got 507.
- **Cause:** the marker of the first upgrade still existed.
- **Fix:** comparing the marker's version did not suffice. SG4's lock replaces it.
- **Test:** `test_command_does_not_convert_the_store_of_a_running_earlier_release` in tests/compatibility/test_reading_store.py.
