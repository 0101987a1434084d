# CF10: An occupancy site masks clean nights

State: fixed

Found by the independent tester `settings`, a model. At 30-second intervals, 6,336 of a day's 46,080 readings were masked.

**Cause.** Only flows had a rule for values too small for a level. Most occupancies of a quiet row are 0, like a dead feed's.

**Fix.** An hour in which over 30% of the site's occupancies are usually 0 has no level. Excluding single detectors instead
would let a few busy ones speak for the site, as in FC4.

**Test.** tests/history/test_empty_intervals.py: `test_zero_occupancies_of_a_quiet_night_are_no_shift`.
