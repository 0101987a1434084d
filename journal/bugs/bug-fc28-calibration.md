# FC28: Intervals and probabilities are miscalibrated in some states

State: partly fixed

Found by the project's earlier measurements. A new member's interval covered 59-66% in an outage, and its congestion
probabilities are 10 to 20 points off.

**Cause.** Pretraining has no long outage at a new site, and a new site does not know its free-flow speed.

**Fix.** The widening of model-site-adaptation.md is now served; the test's coverage rises from 63% to 93%. Pretraining now labels a new site's congestion by the
true free-flow speed. With one hour of history, the Brier score fell by 19% on METR-LA and 9% on PEMS08
([faulty-fleets.md](../faulty-fleets.md#the-three-wrong-forecasts)).

In the test's jam, the release 0.7.0 gives a probability of 0.0025, and the weights of 0.6.0 give 0.0004 in the same code. The test needs 0.5.
On real sites with one hour of history (`experiments/new_site_congestion.py`), the worst calibration gap is 37, 29 and 1 points on METR-LA, PEMS04 and PEMS08; 0.6.0's weights have 48, 36 and 1.
Over the first two days of `evaluate --case new` it is 4 to 6 points, and the interval covers 72 to 80% in an outage.

**Failed attempts.** We scored the congestion probabilities of 300 new sites in each of PEMS04, PEMS08, AMSTERDAM and
METR-LA. Raising each free-flow speed to the site's median cut the Brier score by 2% to 32%. But where a quarter of the
detectors lie on slower roads, it raised that score 3- to 16-fold. Doing so only above 20% occupancy gained 15% and 20% on the
two with occupancies, but would treat a loop at a stop line the same way. Denser samples of the history gained under 3%.

**The detectors on its road.** In a detector's first 12 hours, its probability now moves toward the one for the free-flow speeds within about 6 links, by how much its speeds drift
(`model/initial_jams.py`). These are Brier scores before and after, on the last fifth of each data set with contiguous ownership ([script](../experiments/wrong_forecasts/initial_jams.py)).
The rule was chosen on the fifth before it, and its weight on this one. With slow roads, a quarter of the detectors have 30 to 70% of their speeds, which is the case that the rule can mistake.

| History | METR-LA | PEMS04 | PEMS08 | AMSTERDAM |
|---|---|---|---|---|
| 1 hour | 0.0594; 0.0488 | 0.0214; 0.0158 | 0.0178; 0.0131 | 0.0442; 0.0443 |
| ... the worst calibration gap, in points | 37; 28 | 23; 24 | 21; 21 | 28; 38 |
| ... with slow roads | 0.0596; 0.0551 | 0.0213; 0.0177 | 0.0176; 0.0168 | 0.0442; 0.0494 |
| 3 hours | 0.0414; 0.0368 | 0.0157; 0.0137 | 0.0120; 0.0106 | 0.0395; 0.0396 |
| ... with slow roads | 0.0415; 0.0416 | 0.0158; 0.0150 | 0.0119; 0.0133 | 0.0397; 0.0442 |

So it gains up to 26%, and costs up to 12% beside slow roads. The weight is from the covariance of consecutive speeds. Their variance gained 34 to 39% on the first three networks, but the independent tester `verdicts`, a model,
found that it gave a new ramp with a noise of 12% a probability of 0.47. That is now 0.16 on average, and was 0.01 without the rule. It takes 0.2 ms for each forecast of a block of 160 detectors that has a new one. No data set has urban speeds. Without the weight of the variation, slow roads raised the score up to 6-fold.
The whole site's speeds in place of the road's gained about half as much as the variance at the same cost, and the detector's own highest speed gained 3 to 14%.
Boosted trees seemed to gain 26 to 44% even beside slow roads, but those all had one factor, which the trees could learn.

**Open.** All of these forecasts have the flag `warming_up`. The test's jam is steady and covers the whole site, with the flows and occupancies of free flow. That is exactly a site on a slow road, so its congestion cannot be
known from the readings. The error of a flat feed needs other weights, and the drift over weeks of running is unmeasured.

**Test.** tests/history/test_inference_limits.py: `test_interval_of_a_new_site_covers_an_outage` and
`test_new_detectors_with_low_varying_speeds_beside_fast_ones_are_congested`. Expected to fail:
`test_new_site_in_a_jam_forecasts_congestion`.
