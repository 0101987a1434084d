# VA7: The backtest scores dead loops' zeros as traffic

State: fixed

Found by the independent tester `operator`, a model, with `operator/backtest_scores_dead_zeros.py`. With a tenth of the loops dead, the MAE was 16.1 for `joint` and 9.8 for the last reading.

**Cause.** Labels were unscreened by design, so that no change of the product could select them. The case `faulty` only left rows out, so no measurement had a loop that sends 0.

**Fix.** `evaluate` screens the recorded readings once. What is masked is neither a label nor an input of a control, and the report counts it by detector. The product still gets every reading. In the case `faulty`, a dead detector sends nothing, 0, a constant, or 0 at some hours of each day. A detector that has only ever sent zeros is `stuck`, and has no forecast.

**Cost.** Screening now selects labels: about 0.1% of those of the clean data sets. `benchmarks.accuracy` keeps them all, so that its figures compare between releases.

**Test.** tests/evaluation/test_input_faults.py: `test_recorded_zeros_of_a_dead_detector_are_reported_and_not_scored` and `test_dead_detectors_send_nothing_or_0_or_a_constant_or_drop_out_daily`. tests/history/test_faults.py: `test_detector_that_was_dead_from_its_first_reading_has_no_forecast`.
