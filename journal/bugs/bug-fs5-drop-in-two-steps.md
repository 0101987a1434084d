# FS5: A lasting drop in two steps is learned, and the return is masked

State: fixed

Found by the independent tester `forecast-check`, a model. It served 42 for 313, 8 days after the drop. Its other variant is SM4.

**Cause.** Only a shift's first minutes decided whether it was small enough to accept after a day.

**Fix.** A drop whose mean is as large as a wrong unit by then is not accepted. One that deepens later, or gradually, is still the new level, and a sudden
3-fold return from it is masked like any such rise.

**Test.** tests/history/test_shift_evidence.py: `test_drop_that_deepens_on_its_first_day_is_not_accepted`, which failed without the fix.
