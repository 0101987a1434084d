# QC7: The undo that a redo prints also reverts another post

State: open

Found by the independent tester `tools`, a model. A reading of 77 became 10.

**Cause.** `undo_changes` reverts the repetitions of the whole selection, whatever `--switched-after` says.

**Test.** tests/cli/test_command_sequences.py: `test_printed_undo_keeps_the_repeated_value_of_a_post_that_was_not_switched`. The scripts are in [experiments/finds/tools](../experiments/finds/tools/FINDS.md).
