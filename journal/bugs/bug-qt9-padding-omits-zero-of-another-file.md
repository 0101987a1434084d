# QT9: The padding of one file omits a measured zero of another

State: fixed

Found by the independent tester `gaps`, a model, in the fix of PS28. It was a regression.

**Cause.** The source kept one time up to which all inputs counted as padded.

**Fix.** It keeps the last row of each of its 64 newest padded tables, and an input must end with the same one.

**Cost.** None.

**Test.** tests/sources/test_padding.py: `test_padding_of_one_table_omits_no_zero_of_another`.
