# RK2: AL7 returns for a second after a failover or a restart

State: fixed

Found by the independent tester `replica-check`, a model. The replica with the full disk served the old `speed_unit`.

Cause: The check needed the trainer's status, which a new trainer lacks, and a failed update, which a starting replica has yet to attempt. It skipped an elected replica.

Fix: A replica that lacks the committed manifest remembers that a trainer has used another one, until it has loaded that too. The check also runs before the first
update, and refuses while no trainer's status is known. If no replica can store the manifest, all keep serving with the former one.

Test: `tests/end_to_end/test_outdated_replicas.py::test_replica_that_cannot_write_a_new_manifest_serves_no_forecast`, which failed without the fix.
