# CM16: a resumed import overwrites posts, and a deletion joins an old one

State: fixed

Found by the independent tester `commands`, a model.

- **Symptom:** an import without `--overwrite` replaced 240 posted readings. The undo of a deletion also reverted an earlier one. Regressions of CM9's fix.
- **Cause:** the repetition inherited the first run's consent. One that had nothing left to delete did not complete its change.
- **Fix:** that fix was undone. Each run is a change of its own.
- **Tests:** `test_repeated_import_has_only_its_own_consent` in tests/storage/test_state_machine.py, and
  `test_later_deletion_joins_no_interrupted_one` in tests/cli/test_changes.py.
