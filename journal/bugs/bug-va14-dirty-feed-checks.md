# VA14: `benchmarks.dirty_feed` fails checks on LUZERN and PEMS08

State: partly fixed

The documents admitted six failed checks (KD28, KJ25). Three remain, and none of them is a wrong decision on the readings that have arrived.

**Cause.** One detector in vehicles per hour was masked only above a ceiling, which a factor of 4 rarely reaches. A closure extended only one step beyond the detectors that had proven it.
A closure also needed its proof anew in every interval. On one evening of LUZERN, streets were closed for 9 hours between about 12 flowing detectors, and they were masked as dead whenever one vote was missing.

**Fix.** A long run of high multiples proves one detector's unit, and a single low estimate does not end it. A closure extends along recent stops, and lasts while two nearby detectors are stopped or reduced and one counts a few vehicles ([QV1](bug-qv1-dead-loops-stay-closed.md)).
With `--seed 53 --days 4`:

| Check | 0.7.0 | With the run and the extension | Now | Limit |
|---|---|---|---|---|
| PEMS08: forecast over usual flow, 15 minutes after closing | 0.56 | 0.2 | 0.2 | 0.25 |
| LUZERN: single detectors in vehicles per hour, masked | 4.5% | 98.6% | 99.6% | 99% |
| LUZERN: MAE of clean data over no screening | +1.0% | +0.88% | +0.03% | 0.1% |
| LUZERN: 15 minutes after closing; after reopening | 1.15; 0 | 1.15; 0 | 1.15; 0 | 0.25; 0.75 |
| PEMS08: MAE of clean data over no screening | +0.11% | +0.11% | +0.11% | 0.1% |

**The remaining checks.** LUZERN's intervals are 15 minutes, and the benchmark delays each reading by at least 2 more. So the site has no reading of a closure or a reopening when those two checks are made.

On PEMS08, the detector `d155` has 102% of the excess. On one scored day it counts 7 times its usual traffic, and all 288 readings equal those of a week earlier: the publisher has filled a gap.
Screening masks 9 hours of them, and the check scores them as true. Passing it would take following wrong readings.

**Still open.** Two adjacent detectors that stop between flowing ones send the same readings whether their road is closed or their common cabinet has failed. They are `stuck` and `undecided`, with an interval from 0.
Taking one vote for a proof served 53% (PEMS08) and 20% (PEMS04) more of the dead readings of the case `faulty` as closed, so it was not chosen.

**Cost.** A dead loop beside a closure stays `closed` more often: 1,575 instead of 1,437 dead readings of PEMS08's dirty feed are unmasked, which is 0.4% more of them.

**Test.** tests/history/test_faults.py: `test_one_detector_that_switches_to_vehicles_per_hour_is_masked_until_it_returns`, `test_one_low_estimate_does_not_end_the_wrong_unit_of_a_detector`,
`test_closure_extends_along_detectors_that_stop_one_after_another` and `test_proven_closure_in_a_dense_network_outlasts_some_of_its_votes`.
Expected to fail: tests/history/test_inference_limits.py: `test_closure_of_two_detectors_between_open_roads_is_followed`.

**Failed attempts.** Extending a closure through every stopped or stuck detector closed a loop that had died hours before, and let stuck detectors vote, which the property test caught.
