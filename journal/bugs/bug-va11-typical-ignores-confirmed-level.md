# VA11: `typical` ignores a confirmed level for weeks

State: fixed

Found by the independent tester `operator`, a model, with `operator/typical_ignores_confirmed_level.py`. 15 days after the confirmation, it was 0 and 56 where the roads had about 260.

**Cause.** The typical value used every day of the window.

**Fix.** It uses only the readings since the detector's newest confirmation.

**Cost.** `typical` is `null` for the first day after a confirmation's start.

**Test.** tests/history/test_faults.py: `test_typical_values_are_those_of_the_confirmed_level`.
