# FU6: Three spikes in an hour hide a real closure

State: open, not reached

Found by the independent tester `forecast-last`, a model. FV8 remains with 254 instead of 255.

**Cause.** The fix of CF8 takes high readings between zeros for traffic in a wrong unit, unless they are known error codes.
That fix stays: its bug closed every road after a common fault.

**Untried.** Only multiples of a unit factor could count.

**Test.** Expected to fail: tests/history/test_empty_intervals.py: `test_spikes_that_are_no_error_codes_hide_no_closure`.
