# FZ4: A weekly fault that adds a constant is learned

State: fixed

Found by the independent tester `forecast-second`, a model. It served 381 for 105.

**Cause.** The lower limit of noise in the fix of FY7 excluded only constant values.

**Fix.** The limits are symmetric. Of a real weekly rise at 8 detectors of LUZERN, 19% instead of 4% stay masked.

**Test.** tests/history/test_shift_evidence.py: `test_weekly_fault_stays_masked`.
