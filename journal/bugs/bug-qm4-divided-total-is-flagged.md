# QM4: Divided hourly totals are flagged `stuck` at the end of each hour

State: fixed

Found by the independent tester `held`, a model, with `held/divided_totals_are_masked.py --whole-hour`. All 8 detectors of a healthy feed were `stuck`, although none was masked. Release 0.7.0 does the same.

**Cause.** An hour of one value is flagged even where it is too usual to be masked. One divided total is exactly such an hour.

**Fix.** A detector that usually repeats its readings at that hour needs one more equal reading for this flag.

**Cost.** Such a detector is flagged one interval later. Two equal totals in a row still give the flag.

**Test.** tests/history/test_daily_freeze.py: `test_one_divided_hourly_total_has_no_flag_but_a_longer_run_has`.
