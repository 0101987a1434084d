# CM7: `replica add` converts a site that still runs 0.5.0

State: fixed

Found by the independent tester `commands`, a model. Until the restart, `rotate-token` failed.

Cause: The command wrote `replica.toml` and a log of format 3 without asking which release runs.

Fix: It refuses unless the worker has announced this release.

Test: `tests/end_to_end/test_outdated_replicas.py::test_site_that_runs_an_earlier_release_gets_no_replica`.
