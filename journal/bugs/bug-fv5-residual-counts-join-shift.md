# FV5: Stray vehicles between two declared closures join a shift

State: fixed

Found by the independent tester `forecast-review`, a model. It served 35 for 175 after the reopening.

**Cause.** The fix of FZ9 took any count above 0 for traffic. Also, the counts were part of the others' shift, and so
stayed the model's newest readings.

**Fix.** A count under a third of the shift's level is no traffic. On a shift's first day, a declared closure hides its detectors'
earlier readings of it, if they were closed when it began. The first part alone served 0.

**Test.** tests/history/test_screening.py: `test_shift_omits_a_majority_that_stayed_closed_between_declarations`.
