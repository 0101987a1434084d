# KJ19: A document that omits a lane is stored as the whole reading

State: open

The journal admitted it, and the independent tester `public`, a model, met it through an error page ([PS8](bug-ps8-error-page-ends-poll.md), which is fixed).

**Cause.** With `lane_count = "all"`, a detector's lanes are those that the same input names.

**Fix.** None yet, and none has been tried.

**Test.** tests/sources/test_open_source_bugs.py: `test_reply_that_omits_a_lane_gives_no_partial_sum`, an expected failure.
