# QP13: A corrected file without its row of totals is rejected

State: fixed

Found by the independent tester `borders`, a model, in the fix of [KJ19](bug-kj19-omitted-lane-gives-partial-sum.md) for imports.

**Cause.** The totals had counted as a lane, which each later input of those times then needed.

**Fix.** An import that repeats a detector's known readings states its lanes anew, since it needs consent to change them. A post or a pulled document may be a sliding window that omits a lane, so it is still rejected, and the message names the remedy: a number in `lane_count`.

**Cost.** Overlapping imports with `--overwrite` are not protected from an omitted lane.

**Test.** tests/ingest/test_stored_lanes.py: `test_import_that_omits_a_lane_gives_no_partial_sum`.
