# FV8: Three masked readings in an hour hide a real closure

State: fixed

Found by the independent tester `forecast-review`, a model. It served 18.8 for 0.

**Cause.** The fix of CF8 also counted error codes, and readings from before the zeros.

**Fix.** Only other high readings count, and only after a zero or after the stop.

**Test.** tests/history/test_empty_intervals.py: `test_error_codes_or_an_earlier_surge_hide_no_closure`.
