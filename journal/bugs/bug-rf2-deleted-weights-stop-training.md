# RF2: a trainer whose worker cannot load the weights never hands over

State: fixed

Found by the independent tester `replica-third`, a model.
No step ran for 45 s. This was a regression of RE4's fix.

Cause: Only the server checked, and it still held the weights of the deleted file.

Fix: The worker reports its failure again.

Test: `tests/site/test_replica.py::test_worker_reports_weights_that_it_cannot_load`.
