# FT2: The end of a jam at a new hourly site is masked as a wrong unit

State: a documented limit in docs/screening.md; journal/envelope.md names the test of its flag, which replaces the expected failure

Found by a developer, a model, who screened unchanged speeds at several intervals. Free flow was `implausible` for up to 18 hours.

**Cause.** Without a free-flow speed, a unit's factor above 2 steady hours is a wrong unit. At an hourly site that was 2 readings.

**Fix.** It also takes 6 intervals. New sites with masked clean speeds in their first 15 days, of 480 in METR-LA, AMSTERDAM and PEMS04:

| Interval | 0.5.0 | Before | After |
|---|---|---|---|
| 60 minutes | 54 | 12 | 0 |
| 30 minutes | 49 | 3 | 0 |
| 15 minutes | 54 | 5 | 5 |
| 2 or 5 minutes | 46 | 2 | 2 |

**Cost.** An hourly site finds no wrong unit of speeds in its first 6 hours.

**Open.** A steadier jam that ends by a unit's factor sends the readings of that unit. All 7 remaining sites have 2 or 4 detectors.

**Test.** tests/history/test_shift_evidence.py: `test_end_of_a_jam_at_a_new_hourly_site_is_no_wrong_unit`, which failed without the fix.
Expected to fail: `test_end_of_a_steady_jam_on_the_first_day_is_not_masked`.
