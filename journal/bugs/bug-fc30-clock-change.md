# FC30: An hourly site underestimates mornings after the clock change

State: fixed

Found by the independent tester `membership`, a model. It was `undecided` on 11 of 13 days, and served 379 for 574.

**Cause.** The reference was in UTC hours. The model's window also aligned earlier days only at the origin, which cost
27% in the hour after the change.

**Fix.** Both align each hour by local time.

**Test.** tests/history/test_shift_evidence.py: `test_clock_change_is_no_shift`. tests/model/test_window.py:
`test_columns_before_a_clock_change_have_the_same_local_time_on_earlier_days`.
