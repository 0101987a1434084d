# FC28: Intervals and probabilities are miscalibrated in some states

State: partly fixed

Found by the project's earlier measurements. A new member's interval covered 59-66% in an outage, and its congestion
probabilities are 10 to 20 points off.

**Cause.** Pretraining has no long outage at a new site, and a new site does not know its free-flow speed.

**Fix.** The widening of model-site-adaptation.md is now served; the test's coverage rises from 63% to 93%. Not fixed,
and not attempted, since they need other weights or weeks of running: the congestion probabilities, the error of a flat
feed, and the measurement of drift.

**Test.** tests/history/test_inference_limits.py: `test_interval_of_a_new_site_covers_an_outage`. Expected to fail:
`test_new_site_in_a_jam_forecasts_congestion`.
