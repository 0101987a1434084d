# TL9a: a backup of an empty `state/` succeeds

State: fixed

Found by the independent tester `tools`, a model.

- **Symptom:** with the disk of `state/` not mounted, `site backup` wrote a backup of 0 readings, and created stores there.
- **Cause:** it checked only that the directory exists. `site export` and `site changes` checked nothing.
- **Fix:** all three refuse a directory without any store.
- **Test:** `test_reading_command_refuses_an_empty_state_directory` in tests/cli/test_changes.py.
