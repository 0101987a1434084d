# SV18: the rules for low counts did not protect a site without flows; small quiet sites leak

State: partly fixed

Recorded in [model-site-adaptation.md](model-site-adaptation.md) and [leakage.md](leakage.md), by models.

**Cause and fix.** An unknown count was taken as 1e9. It is now 0, so such a site sends only means of 12 detectors, and zero gradients.
`low_count = 0` lifts that. `test_detectors_without_flows_count_as_low_count_ones` shows it.

**Cost.** On METR-LA with interleaved ownership, one seed, the default raises the MAE of `joint` from 2.951 to 2.977, and in a feed outage
from 3.249 to 3.526. That is most of what joining gains there.

**Still open.** Counts just above `low_count` are small enough that a pooled value reveals something of them. Any threshold has such a band
above it, and an embedding that reveals nothing is useless; no retraining with noise was attempted.
`test_embedding_of_a_small_quiet_site_does_not_follow_one_count` is expected to fail.
