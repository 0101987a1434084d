# QI2: A road that has closed every night since its first reading is never learned

State: fixed

Found by the independent tester `loops`, a model, with `loops/nightly_closed_road_is_masked.py`. The fixes of VA4 and VA7 had caused it. In the 22nd night, 57 was forecast for a true 0.

**Cause.** To find dropouts from the first day on, zeros after a large count were dead at an hour without a reference. Those hours then never got one.

**Fix.** That rule is removed. The zeros of a detector's first day are learned if it counts later that day, and an hour without a reference takes no evidence from the adjacent ones.

**Cost.** A daily dropout that is there from a detector's first day is learned as a closure, as in 0.7.0. With such dropouts in the case `faulty`, the error at working detectors was 1.7% (LUZERN) and 3.9% (PEMS08) above that with silent loops; the removed rule had lowered it to 0.3% and 1.6%. The case now begins its dropouts after the second day, since no reading tells the others from a closure.

**Test.** tests/history/test_faults.py: `test_road_that_has_closed_every_night_since_its_first_reading_is_learned`.
