# VA14: `benchmarks.dirty_feed` fails checks on LUZERN and PEMS08

State: partly fixed

The documents admitted six failed checks (KD28, KJ25). Five remain.

**Cause.** One detector in vehicles per hour was masked only above a ceiling, which a factor of 4 rarely reaches. A closure extended only one step beyond the detectors that had proven it.

**Fix.** A long run of high multiples proves one detector's unit. A closure extends along recent stops. With `--seed 53 --days 4`:

| Check | 0.7.0 | Now | Limit |
|---|---|---|---|
| PEMS08: forecast over usual flow, 15 minutes after closing | 0.56 | 0.2 | 0.25 |
| LUZERN: single detectors in vehicles per hour, masked | 4.5% | 98.6% | 99% |
| LUZERN: 15 minutes after closing; after reopening | 1.15; 0 | 1.15; 0 | 0.25; 0.75 |
| LUZERN: MAE of clean data over no screening | +1.0% | +0.9% | 0.1% |
| PEMS08: the same, measured before the last changes | +0.11% | +0.13% | 0.1% |

**Still open.** LUZERN's first delayed reading of a closure arrives after those 15 minutes, so no rule can pass two of its checks. Two of its closures stop too few linked detectors to outvote the flowing ones. The checks of clean data score masked readings as true. FC22, FC26 and FC28 had no new attempt; their notes have the earlier ones.

**Cost.** None measured.

**Test.** tests/history/test_faults.py: `test_one_detector_that_switches_to_vehicles_per_hour_is_masked_until_it_returns` and `test_closure_extends_along_detectors_that_stop_one_after_another`. Expected to fail: tests/history/test_inference_limits.py: `test_closure_of_two_detectors_between_open_roads_is_followed`.

**Failed attempts.** Extending a closure through every stopped or stuck detector closed a loop that had died hours before, and let stuck detectors vote, which the property test caught.
