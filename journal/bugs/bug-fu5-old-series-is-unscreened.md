# FU5: /v1/series averages a spike into an actual before history_days

State: fixed

- **Found by** the independent tester `forecast-last`, a model.
- **Symptom.** A stored 4095 from before the window is part of `actual`. 0.5.0 returned no actuals there (CF3).
- **Cause.** CF3's fix reads the store, which has no verdicts of screening.
- **Fix.** The request builds a temporary `History` from the store, with `history_days` before the range, the site's links and its annotations.
  It replaces the second implementation of actuals. Above 100 detectors it holds the detector, those near it and an even sample.
- **Limit.** What expired readings had taught the live site is absent, so a verdict can differ from the one at that time.
- **Cost.** Such a request takes 0.4 s of screening at 50 detectors and 0.6 s at 5,000, with 28 days of minutes, besides reading the store.
- **Tests.** `test_series_omits_a_spike_before_the_window` and `test_series_keeps_its_verdicts_after_the_window_has_moved_on`, both seen to fail.
  The finder's script was not kept.
