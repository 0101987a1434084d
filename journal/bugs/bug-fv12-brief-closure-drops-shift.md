# FV12: A brief closure of the whole site drops a shift

State: fixed

Found by the independent tester `forecast-review`, a model. It served 145 for 43.

**Cause.** The fix of FV5 hid the earlier readings of every closed detector.

**Fix.** It applies only to those that were closed when the shift began.

**Test.** tests/history/test_screening.py: `test_shift_is_followed_through_a_brief_closure_of_the_whole_site`.
