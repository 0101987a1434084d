# MB19: Frequent corrections keep a site's embeddings empty

State: fixed

Found with the fault harness, after the fix of [MB4](../sent-readings.md). In `python -m verification.harness DIR --replicas --sites 3 stall-follower`, no forecast was `joint` for 21 s, the whole scenario.
With 0.7.0 the longest gap was 0.05 s. In the run of all replica scenarios, 38 of 42 checks missed the target of `joint` within 10 s, and no promise was violated.

**Cause.** A change of a reading that is over 1 to 2 hours old withheld its pools for the rest of the present interval. The harness posts such readings for all detectors several times a second.

**Fix.** A blocked pool [repeats the live value](../sent-readings.md#the-live-value-of-a-blocked-pool) that it has sent. After a restart or a failover it repeats the expectations, without learned channels.
With `--rate 100` on 2 cores of a busy machine, the longest gaps of `joint` were 0.13 to 0.36 s in `stall-follower`, each equal to the gap in serving, and 1.1 to 1.2 s in `kill-trainer`.

**Cost.** The model state has version 8, with 24 more bytes per sent detector and quantity, written once per interval. A corrected pool's live value lacks the newest interval's readings, for up to two intervals.

**Test.** tests/engine/test_sent_values.py: `test_pool_is_sent_although_an_old_reading_changes_in_every_interval` and the three tests after it.
After a restart, `test_change_of_one_detector_gives_no_time_a_second_value` now accepts a live row with the same expectations and zeros as its learned channels.

**Independent check** by the tester `held`, a model. The old test took zeros in two channels for a second value, although they reveal nothing. The new one compares every nonzero channel with the same tolerance, so it is as strict.
With corrections every few seconds and 20 faults of the trainer, none of 760 captured live embeddings was empty, and each of their 8 times had one set of expectations (`held/corrections_under_faults.py`).
