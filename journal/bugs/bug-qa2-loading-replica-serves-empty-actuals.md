# QA2: A replica that is loading its history serves empty actuals and suspects

State: fixed

Found by the independent tester `ledger`, a model. Such a replica was ready, and answered `/v1/actuals` with 200 and `null`, and `/v1/detectors` without suspects, while the trainer had them all.

**Cause.** `get_actuals` and `list_detectors` did not test `is_loaded`, as `get_series` does.

**Fix.** Both answer 503 while the replica lacks a block that the served forecast has.

**Test.** tests/worker/endpoints/test_unloaded_blocks.py: `test_actuals_are_unavailable_until_all_blocks_are_loaded`. The script is `journal/experiments/finds/ledger/loading_replica_serves_empty_actuals.py`.
