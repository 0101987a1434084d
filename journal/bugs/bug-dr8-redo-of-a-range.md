# DR8: The printed `site redo` applies another post too

State: fixed

Found by the independent tester `recovery`, a model. The reverse command of a range also redid a post that had been undone before. After `--repeated
undo` and any later revision, the redo left the undone value (`recovery/redo_of_a_range_is_wrong.py`).

**Cause.** The command printed its selection, not what it had switched. The change of `--repeated undo` was found by a digest of exactly the same
selection.

**Fix.** An undo or redo touches only the changes that are not yet in that state. If there were others, its reverse command has `--switched-after
STAMP`. The change of `--repeated undo` lists the ids that it reverts, and a redo that covers only some of them says so.

**Cost.** One option, and one field of a change.

**Test.** tests/cli/test_changes.py: `test_printed_command_reverses_only_what_was_switched`,
`test_redo_of_a_range_undoes_its_repetitions_after_a_later_post`.

**Rejected.** Printing the ids: a range can have 100,000 posts.
