# PA3: With qualified ids, readings that lack a detector crash the worker

State: fixed

Found by the independent tester `pairs`, a model. The post got 500, and the site could not start again.

**Cause.** Since the fix of ST26, the history's map of columns has the aliases too. Its length was still the width of an
aligned block. No other use of the map depends on its length.

**Fix.** The width is the number of detectors.

**Test.** tests/history/test_history.py: `test_block_of_other_columns_is_aligned_in_a_history_with_aliases`. It fails on the parent of the fix.
