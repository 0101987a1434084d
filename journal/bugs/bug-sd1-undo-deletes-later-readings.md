# SD1: an undo deletes what later posts of a growing file added

State: fixed

Found by the independent tester `store-followup`, a model.

- **Symptom:** The undo of one cell deleted 720 later readings. A regression, in no release.
- **Cause:** A post that repeated an overwritten value joined its change as a whole (ST40).
- **Fix:** Only the cells that such a change has too join it.
- **Test:** `test_undo_keeps_what_later_posts_of_a_growing_file_have_added` in tests/storage/test_state_machine.py.
