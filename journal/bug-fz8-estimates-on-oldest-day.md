# FZ8: Constant multiples are masked if the oldest day has other counts

State: partly fixed

Found by the independent tester `forecast-second`, a model. A rush hour was served as 390 for 703.

**Cause.** The fix of FZ3 requires multiples on the window's oldest day.

**Fix.** A factor that is already learned no longer needs that day.

**Open.** A site's very first day still decides. Its other counts look like those before a change to a wrong unit, and
ignoring earlier days lost the masks of such faults (FC34).

**Test.** tests/history/test_carryover.py: `test_constant_multiples_stay_learned_when_estimates_become_the_oldest_day`.
Expected to fail: tests/history/test_shift_evidence.py:
`test_multiples_prove_no_wrong_unit_after_estimates_on_the_first_day`.
