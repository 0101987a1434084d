# MB4: A correction, a late reading or a mask gives a sent time a second value

State: partly fixed

Admitted in journal/pool-ledger.md, and listed by the review of known bugs, a model. It was then measured between two real sites, with TLS ended at a proxy, a constant encoder and no simulated faults. One of 6 detectors got other readings for its last 2 days by `site import`.
After a correction of one detector, 15 of 18 times that were sent twice differed, with a correlation of 0.88 with that detector's newest deviation. After late readings, 14 of 34 differed. Now none of 48 and none of 37 has a second value, and the other pool is sent as before.

**Cause.** The ledger recorded a pool's members, and nothing about their readings.

**Fix.** [sent-readings.md](../sent-readings.md).

**Cost.** The same entry has it. The model state has version 7.

**Test.** tests/engine/test_sent_values.py. Three older tests changed one detector and expected a second value or the same pool. They now use `encode_unsent`, or turn the comparison off.

**Open.** The live versions of the present interval are only in memory. If a member's recent reading changes across a restart or a failover within one interval, the new process sends one more live value for it.
Saving them would add a write per chunk and minute to the step. Sending zeros until the next interval would cut a replay region's edges until its next reading. Neither was built. `test_restart_within_an_interval_gives_its_time_no_second_value` shows it.
