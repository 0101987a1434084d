# FU3: A failed loop whose readings jitter is followed without a flag

State: a documented limit in docs/screening.md; journal/envelope.md names the test of its flag, which replaces the expected failure

Found by the independent tester `forecast-last`, a model. It served 98% for 3.5% after 2 days.

**Cause.** The fix of FV11 had no time limit.

**Fix.** A queue lasts at most 12 hours (FU1). An occupancy that passes only as a queue is `undecided`, and its interval
reaches 0. Of a week of this fault in PEMS04, 92.4% is masked and 7.6% is flagged; before, 10% had no flag.

**Cost.** A real queue on a quiet road is `undecided` too. That is 0.06% of the unchanged PEMS04 and 0.002% of PEMS08.

**Open.** The value is followed for those 12 hours. No fix is possible: they have the readings of a real queue.

**Why the fix of CF17 stays.** Its bug is worse. 0.5.0 masked this fault at once, but also 100% of the real queues in the table of FU1. That needed no
fault, and served free flow for a jam. This needs a rare fault, is flagged, and ends.

**Test.** tests/history/test_occupancy.py: `test_varying_high_occupancy_with_a_low_speed_is_masked_from_the_next_day_on`, and
`test_possible_fault_that_passes_as_a_queue_is_undecided_and_covered`, which failed without the flag.
Expected to fail: `test_varying_high_occupancy_of_one_detector_is_masked_on_its_first_day`.
