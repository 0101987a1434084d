# GP1: a backfill's span covers live readings

State: fixed

- **Symptom:** after a backfill of an outage with another period, forecasts left out the clean live readings up to the next full hour, even future ones, with only an `info` problem.
- **Cause:** the span's end was rounded up so that detectors shared an annotation.
- **Fix:** the span ends at the next reading; only its id has the hour.
- **Tests:** `test_backfill_of_a_recent_outage_omits_no_later_reading` in tests/site/test_period_guard.py.
