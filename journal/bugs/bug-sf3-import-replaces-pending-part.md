# SF3: an import replaces a posted pending part without consent

State: fixed

Found by the independent tester `store-second`, a model.

- **Symptom:** a sum was 95 instead of 12. A regression of CN9's fix.
- **Cause:** the check for overwrites compared only sums.
- **Fix:** without `--overwrite` the posted part stays, and the import exits with an error after storing the rest.
- **Test:** `test_import_replaces_a_posted_pending_part_only_with_consent` in tests/storage/test_state_machine.py.
