# FC34: A feed whose counts are always multiples is masked for weeks

State: fixed

Found by a developer, a model, in a control case of an attempt at FC27. With LUZERN's counts times 4 from the first day
on, as in a feed of vehicles per hour, 23% of 6 weeks were masked, as in 0.5.0. Now 0.02% are.

**Cause.** Any doubling over the typical level counted as a proven unit, although the counts had not become multiples.
The masked rush hours were then never learned.

**Fix.** Multiples are no proof if each earlier day of the window had them, and no detector was mostly masked. Looking
back only 3 days lost masks of real wrong units that had once been missed. With the whole window, 452 random lasting
faults were masked exactly as before. A window under 7 days keeps the former rule for that reason. FZ3 allows exceptions.

**Test.** tests/history/test_shift_evidence.py: `test_multiples_that_a_feed_always_had_prove_no_wrong_unit`.
