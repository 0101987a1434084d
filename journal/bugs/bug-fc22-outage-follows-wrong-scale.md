# FC22: A site in an outage follows neighbors in a wrong scale

State: partly fixed

Found by the independent tester `known`, a model. With halved neighbors, the MAE was 118 for 21, and the interval
covered 7%.

**Cause.** Without own readings, a wrong scale at all neighbors looks like a storm, which the site should follow.

**Fix.** If the neighbors move the site by over 15%, it is `undecided`, and its interval includes the one without them.
Coverage was 89% in the script. The value itself stays wrong, so the script still fails: ignoring such neighbors would
raise the MAE of clean outages on LUZERN from 12.2 to 18.4 at the origins that they move by over 25%.

**Open.** No fix of the value is possible. With its own feed down, the site has only its neighbors' embeddings. Those are
the same bytes whether a neighbor's counts were halved by a fault or by a storm, and the two need different forecasts.

A neighbor with occupancies could withhold a shift that they do not explain. But 3 of the 5 followed shifts of 15 minutes or
more in unchanged PEMS04, at sites of 16 detectors, are unexplained too, so that was not built.

Further pretraining with wrong scales and outages moved the test's forecast from 69% to 62% of the truth, which is also what it gives for traffic that has
really halved ([faulty-fleets.md](../faulty-fleets.md#the-three-wrong-forecasts)).

The release 0.7.0 gives 61.8% beside halved counts and 61.6% beside halved traffic; the weights of 0.6.0 give 70.2% and 69.1% in the same code.
So the wrong value is further off than in 0.6.0. With both, the site is `undecided` and the interval covers 13 of 15 labels.

**Test.** tests/history/test_disruptions.py: `test_outage_beside_a_changed_neighbor_is_undecided_and_covered`. Expected
to fail: tests/history/test_inference_limits.py: `test_site_in_an_outage_ignores_neighbors_in_a_wrong_unit`.
