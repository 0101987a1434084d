# RP16: a replica with a failed disk serves no forecasts

State: fixed

Found by the independent tester `replicas`, a model. After its handover, or while it awaited a snapshot after a restart,
a replica answered every forecast with 503. The tester `record` found it too.

Cause: A read lease needed the present leader's last entry on disk.

Fix: Any verified replica gets read leases. `/readyz` still waits until the process has caught up once, so that a
rolling restart stays safe. After a reboot, a replica serves only once it has caught up, since its disk may be old.

Test: `tests/end_to_end/test_outdated_replicas.py::test_trainer_with_outdated_files_hands_over_and_is_not_relied_on`.
