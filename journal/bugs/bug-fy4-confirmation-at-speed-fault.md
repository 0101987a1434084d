# FY4: `confirm-level` leaves a flow masked beside an older speed fault

State: fixed

Found by the independent tester `serving-followup`, a model. It served 50 for 399.

**Cause.** The fix of FX8 took the earlier of the two starts.

**Fix.** Each gets an annotation.

**Test.** tests/history/test_speeds.py: `test_flow_is_confirmed_from_its_own_start_beside_an_older_speed_fault`.
