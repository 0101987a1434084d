# KJ19: A document that omits a lane is stored as the whole reading

State: partly fixed

The journal admitted it, and the independent tester `public`, a model, met it through an error page ([PS8](bug-ps8-error-page-ends-poll.md), which is fixed).

**Cause.** With `lane_count = "all"`, a detector's lanes are those that the same input names.

**Fix.** The reading store keeps each detector's number of lanes, for each pulled source and for the posts and imports of each mapping or lane column. A reading with fewer is rejected as `incomplete` for an hour of readings after the last full one. A post reads that record itself, so replicas, restarts and `site import` agree. [source-state.md](../source-state.md) has the other options.

**Still open.** A lane that is omitted from the first input on, or for over an hour, gives the same documents as a road without that lane. Any limit only chooses between partial sums and rejecting a narrowed road for good, and a number in `lane_count` already makes the second choice.

**Cost.** After a lane is removed, its detector lacks an hour of readings. A source writes the numbers every 10 minutes, and at most every 10 s after a change. A post with this option reads them, and writes them if they have changed or are 10 minutes old for one of its detectors. At 20,000 detectors, a post of 200 then takes 14 to 15 ms of CPU time instead of 8 to 9.

**Test.** tests/ingest/test_stored_lanes.py, which replaces the expected failure for posts, since that had no store. tests/sources/test_open_source_bugs.py: `test_reply_that_omits_a_lane_gives_no_partial_sum`, the test after it, and the expected failure `test_lane_that_is_omitted_for_over_an_hour_gives_no_partial_sum`.
