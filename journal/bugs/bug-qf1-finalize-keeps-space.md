# QF1: `site finalize` omits large posts and interrupted imports

State: fixed

Found by the independent tester `stores`, a model. Their values stayed on the disk (`stores/finalize_keeps_space.py`).

**Cause.** It selected only listed and finished changes.

**Fix.** It selects all that are not partly undone. An import that runs meanwhile ends with an error that says so.

**Cost.** None.

**Test.** tests/cli/test_changes.py: `test_finalize_covers_unlisted_and_unfinished_changes`.
