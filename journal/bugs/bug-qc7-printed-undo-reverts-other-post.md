# QC7: The undo that a redo prints reverts the repetitions of other posts

State: fixed

Found by the independent tester `tools`, a model. It came with the fix of DR8 (`tools/printed_undo_reverts_other_post.py`).

**Cause.** The printed command had `--repeated undo`, which applied to the whole range.

**Fix.** With `--switched-after`, an undo applies the change of the earlier `--repeated undo` again, and makes no new one.

**Cost.** None.

**Test.** tests/cli/test_changes.py: `test_printed_undo_of_a_redo_keeps_the_repetitions_of_other_posts`.
