# FS4: A new occupancy site is `undecided` on its first workday

State: fixed

Found by the independent tester `forecast-check`, a model. All 29 detectors were flagged in a Monday's rush hour.

**Cause.** The fix of FV9 compared the site with a weekend.

**Fix.** It needs a reference that supports a verdict, like the other rules on rises.

**Test.** tests/history/test_occupancy.py: `test_first_workday_of_a_new_site_is_not_undecided`, which failed without the fix.
