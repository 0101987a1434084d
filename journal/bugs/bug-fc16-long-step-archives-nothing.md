# FC16: with a long step period, a site archives nothing

State: fixed

- **Found by** the independent tester `values`, a model.
- **Symptom.** With `--interval 10 --step-period 10`, a site archived 0 of 7 origins (`long_step_period_no_archive.py`).
- **Cause.** Only a step recorded a forecast, and only after the site's phase of the interval. Such steps all have one
  phase.
- **Fix.** Every publication is a candidate, and there is one per second. The last 3 s of an interval are always due. A
  worker that stalls from before its phase to the end of an interval still misses that origin, which `missing_periods`
  names.
- **Test.** `tests/end_to_end/test_archive.py`
