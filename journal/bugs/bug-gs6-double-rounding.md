# GS6: A followed whole reading is rounded twice

State: fixed

**Cause.** It was rounded to a multiple of 3 and then to a step of its square root. The errors added up to a whole step: an occupancy of 23% was served as 18.5%,
and the interval had to be widened for it.

**Fix.** One scale is linear for small whole readings and a square root above, so the error is at most half a step. MIN_STEP_NOISE is 0.5 again.

**Test.** tests/history/test_served_precision.py: `test_rounding_merges_3_whole_readings_and_errs_by_half_a_step`, and
`test_followed_occupancy_does_not_identify_its_reading` with its limit of 0.08. Both failed without the fix.
