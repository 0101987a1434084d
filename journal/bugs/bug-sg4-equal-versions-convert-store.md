# SG4: SF6 recurs if both histories have the same version

State: fixed

Found by the independent tester `store-third`, a model.

- **Symptom:** an import converted the store of a running 0.5.0.
- **Cause:** a file cannot show which release is running.
- **Fix:** a worker of this release holds a shared lock on `state/`, and commands test that.
- **Test:** `test_command_does_not_convert_the_store_of_a_running_earlier_release` in tests/compatibility/test_reading_store.py.
