# OU7: A closure as long as the window is `null`

State: fixed

Found by the independent tester `outputs`, a model. The tester `tools` found it too (TL14).

**Cause.** The lack of usable readings overrode the declaration.

**Fix.** A declared closure is 0 in any case.

**Test.** tests/history/test_screening.py: `test_closure_that_outlasts_the_window_has_no_flow`.
