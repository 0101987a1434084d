# FC14: A storm takes five readings to show

State: fixed

Found by the independent tester `values`, a model. After a drop to 0.2, the first forecast was 0.82 of the usual flow.

**Cause.** The newest bin included four readings from before the shift.

**Fix.** It now includes only the shift's rows. The first forecast is 0.22.

**Test.** tests/history/test_disruptions.py: `test_drop_is_followed_from_its_first_reading`.
