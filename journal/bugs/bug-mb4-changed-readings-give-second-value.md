# MB4: A correction, a late reading or a mask gives a sent time a second value

State: fixed

Admitted in journal/pool-ledger.md, and listed by the review of known bugs, a model. It was then measured between two real sites, with TLS ended at a proxy, a constant encoder and no simulated faults. One of 6 detectors got other readings for its last 2 days by `site import`.
After a correction of one detector, 15 of 18 times that were sent twice differed, with a correlation of 0.88 with that detector's newest deviation. After late readings, 14 of 34 differed. Now none of 48 and none of 37 has a second value, and the other pool is sent as before.

**Cause.** The ledger recorded a pool's members, and nothing about their readings.

**Fix.** [sent-readings.md](../sent-readings.md).

**Cost.** The same entry has it. The model state has version 7.

**Test.** tests/engine/test_sent_values.py. Three older tests changed one detector and expected a second value or the same pool. They now use `encode_unsent`, or turn the comparison off.

**The oldest day.** The first fix had no digest for the window's partly expired day. It [has one now](../sent-readings.md#the-oldest-day): `test_correction_in_the_oldest_day_gives_no_time_a_second_value`, and tests/model/test_reading_digests.py.

**Limits.** Readings that have left the site's window are compared for only an hour. A block whose feed has stopped still reads them, and so does the oldest hour mean after a stop of about a day.
A chunk whose groups change forgets the live versions of that one interval.
