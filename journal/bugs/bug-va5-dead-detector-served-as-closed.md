# VA5: One dead loop is served as a closed road

State: fixed

Found by the independent tester `operator`, a model, with `operator/dead_detector_served_as_closed.py`. It was `closed` in 44 of 45 forecasts of a Sunday morning, and in half of those of a jam.

**Cause.** Each nearby detector with little traffic voted for a closure, however old the stop was. Little traffic was measured against all days, so a weekend sufficed.

**Fix.** Those votes count only within 20 minutes of the stop, or if the road has been closed since. They are measured against the day type too. After 6 hours without a closure, the detector has failed, and neither gives nor gets a vote.

**Cost.** A closure of one detector whose effect on the others shows only later is `stuck` and `undecided` instead of `closed`.

**Test.** tests/history/test_faults.py: `test_later_jam_does_not_close_the_road_of_a_dead_detector` and `test_detector_that_fails_on_a_quiet_weekend_is_not_closed`.
