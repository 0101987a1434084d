# FW1: A restart can learn the multiples of a masked unit

State: fixed

Found by the independent tester `last-forecast`, a model. It served 73 for 27.

**Cause.** A snapshot restores no causes for the window's partial oldest day, which the fix of FZ6 took for unmasked.

**Fix.** That day is skipped, as the tester proposed.

**Test.** tests/history/test_carryover.py: `test_masked_multiples_are_not_learned_from_the_partial_oldest_day`.
