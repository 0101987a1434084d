# QI4: A speed sensor that rests every night stays `stuck`

State: fixed

Found by the independent tester `loops`, a model, with `loops/nightly_resting_speed_is_masked.py`. The fix of VA4 had caused it.

**Cause.** A day's summary omitted the first readings of a stuck run too, so the detector's rate of repeats was never learned.

**Fix.** It omits only those of a dead run, and of a long stuck run of counts (QI6).

**Cost.** A speed that recurs at the same hours for weeks can be learned, as in 0.7.0.

**Test.** tests/history/test_faults.py: `test_speed_site_learns_that_a_sensor_rests_every_night`.
