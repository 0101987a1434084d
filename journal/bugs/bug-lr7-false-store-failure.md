# LR7: after a suspension, a site briefly reported `reading_store_failed`

State: fixed

Found by the independent tester `longrun`, a model, in one status just after the whole region had been suspended for an hour.

**Cause.** It was found by reading, and the tester's load was not repeated. The hourly retention is due at the resumption, when the trainer has no majority.
The error for that is a `StorageError`, which counted as a failure of the store until the next pass, up to 10 s later.

**Fix.** Retention ignores that error, for which the replicas have their own problems. It runs again an hour later, as before.

Two other statuses had `worker_stalled` at that moment. That is right: the worker had made no progress for 3 s, and the forecasts used no neighbors.

**Test.** `test_retention_without_a_majority_is_no_failure_of_the_store`, which failed before the fix.
