# SC3: after `--qualify-ids`, overwriting counts as adding

State: fixed

Found by the independent tester `store-changes`, a model.

- **Symptom:** An import replaced 720 values without consent, and a post could not be undone. In no release.
- **Cause:** The store took `ID` and `SITE/ID` for two detectors.
- **Fix:** An operation has the aliases, and renames them in each chunk and backup layer that it touches.
- **Test:** `test_write_overwrites_the_value_of_a_former_id` in tests/storage/test_state_machine.py.
