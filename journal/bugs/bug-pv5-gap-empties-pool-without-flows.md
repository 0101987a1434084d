# PV5: one gap empties the only pool of a site without flows

State: fixed

Found by [the review of the pools](pools-review.md#sites-without-flows), which has the figures.

**Cause.** Without flows, every detector counts as a low-count one, and all low-count groups of a chunk form one pool. A pool is sent with all of its members or not at all.

**Fix.** They form pools of nearby groups, each with at least `low_count_group_size` + `group_size` members, which is 15. A gap still empties its own pool, as it does at any site.

| Members of a pool | All (before) | 24 | 15 (chosen) |
|---|---|---|---|
| METR-LA: slots with learned channels, with 0%; 1%; 3% of added gaps | 66%; 23%; 3% | 68%; 39%; 13% | 68%; 49%; 24% |
| ... MAE in an outage, which is 3.98 without the neighbors | 3.74; 3.89; 3.97 | 3.73; 3.81; 3.91 | 3.72; 3.77; 3.85 |
| ... MAE with its feed, without added gaps | 3.127 | 3.125 | 3.122 |
| A neighbor's error on METR-LA: without known readings (3.692 unaided); with the encoder (3.389) | 3.660; 3.383 | 3.653; 3.390 | 3.653; 3.378 |
| Its exact estimates of PEMS04 thinned to 3 vehicles, with the encoder (28.1% unaided) | 28.4% | 28.3% | 28.6% |

The leakage is of one seed, 17 days and 3,000 updates. The scripts are [pool_outages.py](../experiments/wrong_forecasts/pool_outages.py) and [low_count_pools.py](../experiments/wrong_forecasts/low_count_pools.py).

**Cost.** The messages now remove 1.1% of a neighbor's error instead of 0.9%. With 300 updates on METR-LA, the independent tester `verdicts`, a model, measured the attack with known pools:
it removes 2.0% instead of 0.4% with late readings, and 1.5% instead of 0.6% with detectors that are dead for days.

**Test.** tests/model/test_disclosure.py: `test_gap_of_one_detector_leaves_other_low_count_detectors_in_a_pool` and `test_low_count_pools_are_disjoint_and_large`.
