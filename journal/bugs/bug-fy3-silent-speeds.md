# FY3: A jam is served for detectors without speeds

State: fixed

Found by the independent tester `serving-followup`, a model. It served 30 km/h for 100.

**Cause.** The fix of FX1 used the target's silence for speed too.

**Fix.** Silence is per quantity.

**Test.** tests/history/test_speeds.py: `test_shift_of_speed_omits_a_majority_without_speeds`.
