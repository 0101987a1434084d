# VA15: Adjacent loops that fail together are served as a closed road for as long as they are dead

State: partly fixed

Found with the new case `faulty`. The forecast is 0 with the flag `closed`, and its interval reaches the typical value.

**Cause.** Three adjacent detectors that stop together prove a closure, and that proof never expired.

**Fix.** A closed road diverts its traffic. So a flow site examines each of a closure's first 3 whole workdays: if none of its detectors has counted, and all counting ones near it had their usual traffic, they have failed.
They are then `stuck`, with an interval from 0. A weekend's closure has no whole workday. Later days are not examined, since the typical values adapt to a real closure.

In the case `faulty` with interleaved ownership, the dead readings that count as closed fell from 18,683 to 8,602 on PEMS08, and the MAE at dead detectors from 65.4 to 58.9.
On PEMS04 they fell only from 29,658 to 28,115: most of its groups are a site's whole stretch of a road, so that no own detector is near them.

**Cost.** An undeclared closure that changes no nearby detector by a quarter is forecast as open after 1 to 4 days, with that flag and interval.

**Open.** Until the first workday ends, if all 3 are unusual, and without counting detectors nearby, the readings are those of a closure. A daily dropout of adjacent loops is learned as a nightly closure.

**Failed attempts.** The nearby detectors were first compared with the site's median change, which refuted a real closure that had reduced the whole site.
Comparing all hours refuted one on a site's second day, whose typical values already had its detour (found by the tester `verdicts`, a model). Only hours at which the road usually has traffic count now.

We had assumed that the closed zeros raise the error at the working detectors, which is 2.9% above that with silent loops on PEMS08. Hiding them from the model after 6 hours,
or always, changed nothing: the MAE was 13.426 before, and 13.427 and 13.428 with that ([patch](../experiments/wrong_forecasts/hide_long_closures.patch)).
The excess is from the daily dropouts that are learned, as in [QI2](bug-qi2-nightly-closed-road-is-masked.md): in the same case without any dropouts it is 0.1%. On PEMS04 it is 1.6% with them and 0.4% without, and on AMSTERDAM 2.0% and 1.1%.

Learning no detected closure at all lowered the excess only to 1.8% (PEMS08) and 1.5% (PEMS04), and no nightly closure would then be expected ([patch](../experiments/wrong_forecasts/unlearned_closures.patch)).
Many of the other dropouts begin while their detector is already dead, so that their hours have no reference.

**Test.** tests/history/test_faults.py: `test_closure_that_diverts_no_traffic_for_a_workday_is_a_failure` and `test_long_closure_with_evidence_stays_closed`.
tests/history/test_inference_limits.py: `test_adjacent_detectors_that_have_been_dead_for_days_are_not_closed`. Expected to fail there: `test_dead_detectors_without_counting_ones_nearby_are_not_closed`.
