# MB19: Frequent corrections keep a site's embeddings empty

State: open

Found with the fault harness, after the fix of [MB4](../sent-readings.md). In `python -m verification.harness DIR --replicas --sites 3 stall-follower`, no forecast was `joint` for 21 s, the whole scenario.
With 0.7.0 the longest gap was 0.05 s. In the run of all replica scenarios, 38 of 42 checks missed the target of `joint` within 10 s, and no promise was violated.

**Cause.** A change of a reading that is over 1 to 2 hours old withholds its pools for the rest of the present interval. The harness posts such readings for all detectors several times a second.
The mechanism is confirmed in the engine; that it explains the whole gap in the harness is inferred. The harness's checks of neighbor inputs therefore see few inputs now.

**Fix.** None yet. MB4's fix stays, since its leak was worse. A pool could keep the live value that it has already sent until the next interval, as it does after a change of newer readings.

**Test.** tests/engine/test_sent_values.py: `test_pool_is_sent_although_an_old_reading_changes_in_every_interval`, an expected failure. It passes without the corrections.
