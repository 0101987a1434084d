# LD1: confirmed changes reach the forecasts late while the trainer fails

State: open, not reached

Found by the load script of the independent tester `record`, a model. Under faults on a loaded machine, 140 of 11,182
answers lacked an annotation after 2 s, the latest after 7.6 s beside a stalled disk. 6 of 21,382 lacked a reading after
1 s. Release 0.5.0 showed the same, with up to 5.1 s.

Cause: Only the trainer computes forecasts. A hung worker or a stalled disk is detected after 2.5 s, and the successor
then needs a step. Why one case took 7.6 s was not traced.

Fix: None was tried. A shorter timeout would cause handovers under overload; followers that compute forecasts would be a
new design.

Test: `tests/replication/test_simulator.py::test_forecasts_are_renewed_within_two_seconds_while_the_trainer_fails`.
