# CF10: An occupancy site masks clean nights

State: fixed

Found by the independent tester `settings`, a model. At 30-second intervals, 6,336 of a day's 46,080 readings were masked.

**Cause.** Only flows had a rule for values too small for a level. Most occupancies of a quiet row are 0, like a dead feed's.

**Fix.** In an hour in which over 30% of the site's occupancies are usually 0, a zero takes the level of the row's other
readings, up to the typical one. A row with under 3 others has no level.

**Failed attempt.** Giving such hours no level at all missed a wrong unit in them, and started false shifts at their end on LUZERN.

**Test.** tests/history/test_empty_intervals.py: `test_zero_occupancies_of_a_quiet_night_are_no_shift`.
