# OP4: a command converts the store of a running earlier release

State: fixed

Found by the independent tester `lifecycle`, a model.

- **Symptom:** after a `site import` between the installation and the restart, every post got 507.
- **Cause:** the first write raises the store's format, whoever has it open.
- **Fix:** a command refuses to write to a store of an earlier format while a site runs that holds no shared lock on `state/`.
- **Test:** `test_command_does_not_convert_the_store_of_a_running_earlier_release` in tests/compatibility/test_reading_store.py.
