# PS10: Pulled 30 s rows without a period are forecast at half their flow

State: fixed

Found by the independent tester `sources`, a model. After 40 minutes, the site forecast 10.2 for 20, with no problem.

**Cause.** A poll without an accepted row never reached the period guard.

**Fix.** Each poll with results reaches the worker, and the guard sees it if it has new values or unaligned rows. The rows of a pulled workbook reach it too.

**Cost.** None of its own. [source-state.md](../source-state.md#cost) has that of all fixes together.

**Test.** tests/sources/test_repeated_values.py: `test_poll_of_only_unaligned_rows_reaches_the_observer`.
