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

**Open.** A site that has seen only a jam has the same speeds and flows as one on a slow road, so its congestion cannot be
known from them. The error of a flat feed needs other weights, and the drift over weeks of running is unmeasured.

**Test.** tests/history/test_inference_limits.py: `test_interval_of_a_new_site_covers_an_outage`. Expected to fail:
`test_new_site_in_a_jam_forecasts_congestion`.
