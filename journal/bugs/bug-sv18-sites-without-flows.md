# SV18: the rules for low counts did not protect a site without flows; small quiet sites leak

State: partly fixed; the rest is a limit in docs/privacy.md

Recorded in [model-site-adaptation.md](../model-site-adaptation.md) and [leakage.md](../leakage.md), by models.

**Cause and fix.** An unknown count was taken as 1e9. It is now 0, so such a site sends only means of 12 detectors, and zero gradients.
`low_count = 0` lifts that. `test_detectors_without_flows_count_as_low_count_ones` shows it.

**Cost.** On METR-LA with interleaved ownership, one seed, the default raises the MAE of `joint` from 2.951 to 2.977, and in a feed outage
from 3.249 to 3.526. That is most of what joining gains there.

**Still open.** Counts just above `low_count` are small enough that a pooled value reveals something of them. Any threshold has such a band
above it, and an embedding that reveals nothing is useless; no retraining with noise was attempted. A higher default was tried, on 6 thinned detectors
of PEMS04, with a known encoder, 8,000 updates and one seed:

| Mean count | `low_count` | MAE, without / with messages | Exact estimates |
|---|---|---|---|
| 10 | 5 | 2.58 / 2.06 | 15.3% / 18.7% |
| 10 | 15 | 2.58 / 2.58 | 15.3% / 15.3% |
| 20 | 15 | 3.87 / 3.18 | 10.4% / 12.3% |
| 40 | 30 | 5.74 / 4.79 | 7.3% / 8.5% |

The neighbor gains about a fifth above each threshold, and a site below it stops helping its neighbors. So the default stays.
`test_embedding_of_a_small_quiet_site_does_not_follow_one_count` is expected to fail.

Since 0.7.0 that test is `test_raised_low_count_hides_the_counts_just_above_the_default`, which checks the limit and its remedy.
