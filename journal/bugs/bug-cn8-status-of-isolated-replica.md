# CN8: the Python client returned an isolated replica's old status

State: fixed

Found by the independent tester `connectors`, a model: up to 19 of 60 statuses had a lower step than an earlier forecast.

**Cause.** A replica without a majority answers `/v1/status` with 200, to tell why. The client took that as final.

**Fix.** It returns a status with `serving: false` only after it has asked every replica.

**Test.** `test_status_of_a_serving_replica_is_preferred`.
