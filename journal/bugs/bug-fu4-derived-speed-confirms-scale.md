# FU4: A speed that is derived from a wrong occupancy confirms it

State: flagged by rule; journal/envelope.md has the rule and the tests that replace the expected failures

Found by the independent tester `forecast-last`, a model. It served 55% for 3.8% after 4 days.

**Cause.** That of FU3. Each night's low readings also restarted the 6 hours.

**Fix.** That of FU3. Shares of a week's wrong readings above 20% that are followed without a flag, in PEMS04 scaled to a quiet road:

| Factor | 0.5.0 | Before | After | After, with a flag |
|---|---|---|---|---|
| 20 | 2.9% | 14.3% | 1.8% | 12.0% |
| 12 | 24.3% | 34.3% | 15.8% | 20.7% |

**Open.** As in FU3, the value is followed for 12 hours, and again after 4 hours that look usual, as a weekend's can.
The fix of CF17 stays for the same reason.

**Test.** tests/history/test_occupancy.py: `test_varying_high_occupancy_with_a_low_speed_is_masked_from_the_next_day_on`, and
`test_possible_fault_that_passes_as_a_queue_is_undecided_and_covered`, which failed without the flag.
Expected to fail: `test_varying_high_occupancy_of_one_detector_is_masked_on_its_first_day`.
