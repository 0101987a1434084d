# LD1: confirmed changes reach the forecasts late while the trainer fails

State: open, attempt failed

Found by the load script of the independent tester `record`, a model. Under faults on a loaded machine, 140 of 11,182
answers lacked an annotation after 2 s, the latest after 7.6 s beside a stalled disk. 6 of 21,382 lacked a reading after
1 s. Release 0.5.0 showed the same, with up to 5.1 s.

Cause: Only the trainer computes forecasts. A hung worker or a stalled disk is detected after 2.5 s, and the successor
then needs a step. Why one case took 7.6 s was not traced.

Fix: None. A trainer can fail just after any 200, and its lease of 0.8 s, the election and a step take over 1 s, whatever
the timeouts. So only holding every 200 until the forecasts have the change can keep the promise. That was tried, by
waiting for two publications. Sequential posts fell from 48 to 1 per second, and 260 of 300 simultaneous posts got 503,
against none. Even with one publication, a feed that posts over 120 detectors one by one each minute would fall behind
for good. That is worse than the bug, so it was undone.

Test: `tests/replication/test_simulator.py::test_forecasts_are_renewed_within_two_seconds_while_the_trainer_fails`.
