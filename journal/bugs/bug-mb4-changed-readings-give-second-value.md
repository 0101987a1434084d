# MB4: A correction, a late reading or a mask gives a sent time a second value

State: fixed

Admitted in journal/pool-ledger.md, and listed by the review of known bugs, a model. It was then measured between two real sites, with TLS ended at a proxy, a constant encoder and no simulated faults. One of 6 detectors got other readings for its last 2 days by `site import`.
After a correction of one detector, 15 of 18 times that were sent twice differed, with a correlation of 0.88 with that detector's newest deviation. After late readings, 14 of 34 differed. Now none of 48 and none of 37 has a second value, and the other pool is sent as before.

**Cause.** The ledger recorded a pool's members, and nothing about their readings.

**Fix.** [sent-readings.md](../sent-readings.md).

**Cost.** The same entry has it. The model state has version 7.

**Test.** tests/engine/test_sent_values.py. Three older tests changed one detector and expected a second value or the same pool. They now use `encode_unsent`, or turn the comparison off.

**The oldest day.** The first fix had no digest for the window's partly expired day. It [has one now](../sent-readings.md#the-oldest-day): `test_correction_in_the_oldest_day_gives_no_time_a_second_value`, and tests/model/test_reading_digests.py.

**A block that is behind.** Each block's window ends at its own newest reading, and the digests end at the site's sealed time. So a stopped block read days that had no digest, and a late one up to an hour.
With a window of 2 days, a correction there moved a sent channel by 0.81 and by 0.29. A block whose newest reading precedes the sealed time now [counts as dead](../sent-readings.md#a-block-that-is-behind), and the digests begin an hour earlier.
The tests are `test_correction_in_a_stopped_block_gives_no_time_a_second_value` and `test_block_is_withheld_only_while_it_is_hours_behind`.

**Limits.** After a stop of about a day, the oldest hour mean can read an hour that has no digest. All members' profiles have lost a day then, so the difference is not one member's alone.
A chunk whose groups change forgets the live versions of that one interval.
