# FZ8: Constant multiples are masked if the oldest day has other counts

State: a documented limit in docs/screening.md; journal/envelope.md names the test of its flag, which replaces the expected failure

Found by the independent tester `forecast-second`, a model. A rush hour was served as 390 for 703.

**Cause.** The fix of FZ3 requires multiples on the window's oldest day.

**Fix.** That day is not needed if the factor is already learned, or if 85% of the days have it. In 150 such feeds of
LUZERN and PEMS08, the masked share of days 11 to 28 fell from 7.6% to 2.8%.

**Cost.** A wrong unit that begins in a site's first 4 days and is mostly missed becomes normal too. Of 450 such faults, 22
are masked less. None of those had been masked by over 62%, and the mean share fell from 90.1% to 89.7%.

**Open.** With under 7 days, the first still decides. Its other counts are those that precede a change to a wrong unit, and
ignoring earlier days lost the masks of such faults (FC34).

**Test.** tests/history/test_carryover.py: `test_constant_multiples_stay_learned_when_estimates_become_the_oldest_day`.
tests/history/test_shift_evidence.py: `test_multiples_prove_no_wrong_unit_after_estimates_on_the_first_day`, whose case
in the first week is expected to fail.
