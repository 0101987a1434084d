# QT7: An import that fills a hole is stored without a lane

State: fixed

Found by the independent tester `gaps`, a model, in the fix of QP13.

**Cause.** Any time before the last known reading counted as a correction.

**Fix.** Only the first or the last reading of the known span does, with fewer lanes.

**Cost.** A corrected file from the middle of a span needs a number in `--lane-count`.

**Test.** tests/ingest/test_stored_lanes.py: `test_import_that_fills_a_hole_needs_the_lanes_around_it`.
