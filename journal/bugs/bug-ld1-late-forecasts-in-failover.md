# LD1: confirmed changes reach the forecasts late while the trainer fails

State: open, attempt failed

Found by the load script of the independent tester `record`, a model. Under faults on a loaded machine, 140 of 11,182
answers lacked an annotation after 2 s, the latest after 7.6 s beside a stalled disk. 6 of 21,382 lacked a reading after
1 s. Release 0.5.0 showed the same, with up to 5.1 s.

Cause: Only the trainer computes forecasts. A hung worker or a stalled disk is detected after 2.5 s, and the successor
then needs a step.

| Fault just after the 200 (3 to 6 trials) | Last answer without the reading, s | Of which |
|---|---|---|
| A follower or the trainer is killed | 0.7-1.1 | The lease, 0.8 s |
| The trainer's worker is killed | 1.1-1.6 | Its restart |
| The trainer's worker is paused | 3.0-3.3 | The detection, 2.5 s |
| Without replicas, the worker is killed or paused | 1.0-1.3 or 3.4-5.0 | The restart and the detection |

Fix: None. A trainer can fail just after any 200, and its lease of 0.8 s, the election and a step take over 1 s, whatever
the timeouts. So only holding every 200 until the forecasts have the change can keep the promise. That was tried, by
waiting for two publications. Sequential posts fell from 48 to 1 per second, and 260 of 300 simultaneous posts got 503,
against none. Even with one publication, a feed that posts over 120 detectors one by one each minute would fall behind
for good. That is worse than the bug, so it was undone.

Proof that nothing else keeps it: suppose that a 200 is sent before a forecast with the change exists. Every process that computes
forecasts may stop at that moment, for any time. The server must keep answering (S29), and has only forecasts without the change.
This needs no replicas. And holding the 200 makes no forecast earlier; it only delays the confirmation.

Only the detection could be shorter. With 1.5 and 0.8 s, the simulated gap falls from 3.3-3.7 s to 2.3-2.7 and 1.6-1.9 s, which still misses the
1 s. Idle sites of 1,000 and 5,000 detectors had no false handover at 0.8 s. It was not kept, because a healthy worker is silent
for 0.75 s, and a forecast at 5,000 detectors takes up to 0.7 s more.

Test: `tests/replication/test_simulator.py::test_forecasts_are_renewed_within_two_seconds_while_the_trainer_fails`.

A suspension of the whole region has the same effect: four forecasts lacked a confirmed reading 0.1 s after it ended.

**A large site takes longer.** On [several machines](../several-machines.md), each new trainer of a hub of 5,000 detectors needed 4.5 to 6.4 s from its election to its first forecast, so no step was saved for 6 to 7 s.
The replicas served the inherited forecast meanwhile. A follower has no engine, and a new one forecasts every block before its first step ([RP56](bug-rp56-first-steps-save-null-blocks.md)). That time was not profiled.
At 5,000 detectors with flows only, one neighbor and no requests, three elections on 3 cores were each followed by a forecast after 0.5 to 0.6 s, and the pause of the trainer by a new step after 1.4 to 1.5 s. So the size alone does not explain those times.
With 100,000 requests/s in the region, on 0d8ca80d, two such failovers left gaps of 13 and 28 s in the training.

One of 99,687 probes of the [release check on several machines](../several-machines.md) got the earlier forecast 1.2 s after its post. A lagging replica is the likely cause, but is unconfirmed, and no test has this trigger.
