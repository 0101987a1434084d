# SL6: the undo that a repeated deletion prints omits its first run

State: open, attempt failed

Found by the independent tester `store-last`, a model.

- **Symptom:** 1,955 of 43,200 readings stayed deleted. It is the rest of CM9.
- **Cause:** each run is a change of its own.
- **Attempts:** joining both (CM16) and naming both (SL3) also reverted unrelated deletions, and were undone.
- **Test:** the deletion of `test_printed_undo_includes_the_interrupted_run` in tests/cli/test_changes.py, which is expected to fail.
