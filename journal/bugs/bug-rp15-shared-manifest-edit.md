# RP15: a hand edit of the manifest keeps all replicas from starting

State: fixed

Found by the independent tester `replicas`, a model. Another `interval_s`, or a damaged certificate, reached all
replicas within 3 s.

Cause: A manifest was checked only for listing the site before it was shared.

Fix: It is also checked against the recorded parameters, and its neighbors' certificates are parsed. A refused edit is
kept as `.rejected`.

Test: `tests/site/test_configuration_files.py::test_manifest_with_which_no_replica_starts_is_rejected`.
