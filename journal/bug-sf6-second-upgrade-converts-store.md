# SF6: OP4 recurs at a second upgrade

State: fixed

Found by the independent tester `store-second`, a model.

- **Symptom:** an import converted the store of a running 0.5.0, whose next post got 507.
- **Cause:** the marker of the first upgrade still existed.
- **Fix:** the marker must also have the store's version. That misses only a site that has stored nothing since it went back.
- **Test:** `test_command_does_not_convert_the_store_of_a_running_earlier_release` in tests/compatibility/test_reading_store.py.
