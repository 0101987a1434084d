# SK1: `restore --overwrite` keeps a resumed import

State: fixed

Found by the independent tester `store-review`, a model.

- **Symptom:** 158,079 readings from after the backup stayed. A regression of CM9's first fix.
- **Cause:** the import had joined a change that the backup has.
- **Fix:** that fix was undone. Each run is a change of its own.
- **Test:** `test_printed_undo_includes_the_interrupted_run` in tests/cli/test_changes.py requires two changes.
