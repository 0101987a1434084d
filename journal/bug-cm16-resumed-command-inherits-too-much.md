# CM16: a resumed import overwrites posts, and a deletion joins an old one

State: fixed

Found by the independent tester `commands`, a model.

- **Symptom:** an import without `--overwrite` replaced 240 posted readings. The undo of a deletion also reverted an earlier one. Regressions of CM9's fix.
- **Cause:** the repetition inherited the first run's consent. One that had nothing left to delete did not complete its change.
- **Fix:** the first run's values count as stored ones, and no consent is inherited. Such a deletion completes its change.
- **Test:** `test_resumed_import_has_only_its_own_consent` in tests/storage/test_state_machine.py, and
  `test_repeated_deletion_completes_its_change_although_nothing_remains` in tests/cli/test_changes.py.
