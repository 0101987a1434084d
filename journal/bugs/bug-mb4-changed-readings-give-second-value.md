# MB4: A correction, a late reading or a mask gives a sent time a second value

State: partly fixed

Admitted in journal/pool-ledger.md, and listed by the review of known bugs, a model. It was then measured between two real sites, with TLS ended at a proxy, a constant encoder and no simulated faults. One of 6 detectors got other readings for its last 2 days by `site import`.
After a correction of one detector, 15 of 18 times that were sent twice differed, with a correlation of 0.88 with that detector's newest deviation. After late readings, 14 of 34 differed. Now none of 48 and none of 37 has a second value, and the other pool is sent as before.

**Cause.** The ledger recorded a pool's members, and nothing about their readings.

**Fix.** [sent-readings.md](../sent-readings.md).

**Cost.** The same entry has it. The model state has version 7.

**Test.** tests/engine/test_sent_values.py. Three older tests changed one detector and expected a second value or the same pool. They now use `encode_unsent`, or turn the comparison off.

**Open.** The oldest day of the window has partly expired, so its digest cannot be compared, and a change in it still moves the profile of later times. A digest of its remaining hours, renewed with each seal,
would shorten that gap from up to 24 hours to about 3, and not close it. Closing it needs a history that expires whole days. `test_correction_in_the_oldest_day_gives_no_time_a_second_value` shows it.
A chunk whose groups change also forgets the live versions of that one interval.
