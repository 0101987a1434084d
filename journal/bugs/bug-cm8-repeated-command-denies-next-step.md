# CM8: a repeated `site update` or `region add` said that nothing was left to do

State: fixed

Found by the independent tester `commands`, a model, after an interrupted first run.

**Cause.** Both took "this run changed nothing" for "everyone has the change", which neither can know.

**Fix.** They say that the run changed nothing, and name the step that the earlier change still needs.

**Test.** `test_repeated_command_names_the_remaining_step`.
