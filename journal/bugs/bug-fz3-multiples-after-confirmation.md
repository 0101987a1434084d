# FZ3: Constant multiples are masked after a confirmation or a few estimates

State: fixed

Found by the independent tester `forecast-second`, a model. A rush hour was served as 390 for 703.

**Cause.** The fix of FC34 required multiples on every day of the window.

**Fix.** The oldest day and half of all days suffice, counted from a detector's newest confirmation. Of 900 random lasting
faults, one was masked less than before FC34: 84% for 100%, at a site of one detector.

**Test.** tests/history/test_shift_evidence.py: `test_multiples_prove_no_wrong_unit_after_estimates_or_a_confirmation`.
