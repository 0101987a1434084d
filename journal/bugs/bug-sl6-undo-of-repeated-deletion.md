# SL6: the undo that a repeated deletion prints omits its first run

State: fixed

Found by the independent tester `store-last`, a model.

- **Symptom:** 1,955 of 43,200 readings stayed deleted. It is the rest of CM9.
- **Cause:** each run is a change of its own.
- **Attempts:** joining both (CM16) and naming both (SL3) also reverted unrelated deletions, and were undone.
- **Fix:** a deletion's change has a digest of its span and detectors. The printed undo names the unfinished runs with the same digest. A
  repetition that has nothing left to delete marks them as finished, so that a later deletion does not name them.
- **Tests:** the deletions of `test_printed_undo_includes_the_interrupted_run` in tests/cli/test_changes.py, which failed without the fix.
  `test_wider_deletion_names_no_interrupted_one` covers SL3.
