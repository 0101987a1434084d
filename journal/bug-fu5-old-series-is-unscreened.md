# FU5: /v1/series averages a spike into an actual before history_days

State: open, not reached

- **Found by** the independent tester `forecast-last`, a model.
- **Symptom.** A stored 4095 from before the window is part of `actual`. 0.5.0 returned no actuals there (CF3).
- **Cause.** CF3's fix reads the store, which has no verdicts of screening.
- **Design.** Apply the rules that need only the detector's own readings, such as that for spikes, to the requested range.
  The others need the whole site's history of that time.
- **Test.** `test_series_omits_a_spike_before_the_window`, which is expected to fail.
