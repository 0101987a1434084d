# KJ19: A document that omits a lane is stored as the whole reading

State: partly fixed

The journal admitted it, and the independent tester `public`, a model, met it through an error page ([PS8](bug-ps8-error-page-ends-poll.md), which is fixed).

**Cause.** With `lane_count = "all"`, a detector's lanes are those that the same input names.

**Fix.** A pulled source saves each detector's number of lanes, and rejects a reading with fewer as `incomplete` for an hour of readings after the last full one. [source-state.md](../source-state.md) has the other options.

**Still open.** Posts and imports have no such memory, which would add a read and a write to each live post. A lane that is omitted for over an hour cannot be told from a removed one, since both give the same documents.

**Cost.** After a lane is removed, its detector lacks an hour of readings. The numbers are written every 10 minutes, and at most every 10 s after a change.

**Test.** tests/sources/test_open_source_bugs.py: `test_reply_that_omits_a_lane_gives_no_partial_sum`, the test after it, and the expected failure `test_post_that_omits_a_lane_gives_no_partial_sum`.
