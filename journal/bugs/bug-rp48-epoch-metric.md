# RP48: the epoch metric does not rise at an election

State: fixed

Found by the independent tester `commands`, a model. It is a part of CM14.

Cause: After `replica add`, the epoch is about 7.7e18, where a float does not resolve 1.

Fix: The metric has the lower 32 bits. Cost: it drops after `replica recover`.

Test: `tests/api/test_metrics.py::test_epoch_metric_rises_after_the_first_replica_was_added`.
