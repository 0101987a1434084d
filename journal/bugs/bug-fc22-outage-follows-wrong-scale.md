# FC22: A site in an outage follows neighbors in a wrong scale

State: partly fixed

Found by the independent tester `known`, a model. With halved neighbors, the MAE was 118 for 21, and the interval
covered 7%.

**Cause.** Without own readings, a wrong scale at all neighbors looks like a storm, which the site should follow.

**Fix.** If the neighbors move the site by over 15%, it is `undecided`, and its interval includes the one without them.
Coverage was 89% in the script. The value itself stays wrong, so the script still fails: ignoring such neighbors would
raise the MAE of clean outages on LUZERN from 12.2 to 18.4 at the origins that they move by over 25%.

**The sender's evidence.** The receiver gets the same bytes for a fault and a storm, but the sender has the counts. If whole counts have become fractions or multiples of one factor in a followed shift,
and the other quantities do not explain it, the sender's live embedding has no learned channels. It still follows those readings itself, with its flag.
This is the MAE after an outage of 90 minutes, before and after, at 8 origins ([script](../experiments/wrong_forecasts/outage_scale.py)):

| The neighbors' counts | PEMS08 | LUZERN |
|---|---|---|
| Clean | 20.8; 20.8 | 8.5; 8.5 |
| Halved | 134.5; 21.0 | 42.8; 17.4 |
| Doubled | 53.3; 27.1 | 27.3; 9.5 |
| Halved and rounded | 134.2; 134.2 | 42.8; 42.8 |
| The same, in a storm that halves the site's traffic too | 14.0; 14.0 | 6.5; 6.5 |

**Cost.** A site that shares such a shift is `undecided` instead of `disrupted`. That includes a simulated storm whose counts were multiplied and not rounded.

**Open.** Loops that miss every second vehicle send exactly the counts of a storm, as the last two rows do, and those need different forecasts. A factor that is no shift, or has lasted a day, is sent as well.

A neighbor with occupancies could withhold a shift that they do not explain. But 3 of the 5 followed shifts of 15 minutes or
more in unchanged PEMS04, at sites of 16 detectors, are unexplained too, so that was not built. A later sample had only 2 shifts,
which were both explained ([script](../experiments/wrong_forecasts/real_shifts.py)). No public data set has a storm on which that rule could be checked.

Further pretraining with wrong scales and outages moved the test's forecast from 69% to 62% of the truth, which is also what it gives for traffic that has
really halved ([faulty-fleets.md](../faulty-fleets.md#the-three-wrong-forecasts)).

The release 0.7.0 gives 61.8% beside halved counts and 61.6% beside halved traffic; the weights of 0.6.0 give 70.2% and 69.1% in the same code.
So the wrong value is further off than in 0.6.0. With both, the site is `undecided` and the interval covers 13 of 15 labels.

**Test.** tests/history/test_disruptions.py: `test_outage_beside_a_changed_neighbor_is_undecided_and_covered`, whose neighbor now has changed traffic in place of multiplied counts.
tests/history/test_inference_limits.py: `test_site_in_an_outage_ignores_neighbors_in_a_wrong_unit`, whose case with missed vehicles is expected to fail.
