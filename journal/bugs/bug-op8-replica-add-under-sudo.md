# OP8: the first `replica add` under sudo leaves a site that cannot start

State: fixed

Found by the independent tester `lifecycle`, a model. The command failed, and so did all later ones and the next start.

Cause: `state/replication` belonged to root.

Fix: When root closes the log, it gives its files in `state/` to the owner of the site's directory. That also covers
`replica recover`, and any command at a replica with an empty `state/`.

Test: `tests/storage/test_replica_log.py::test_log_that_root_creates_belongs_to_the_user_of_the_site`.
