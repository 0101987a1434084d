# TL17: A stalled or failed log disk prevents all restarts

State: fixed

A lead of the independent tester `tools`, a model, which the test below reproduces.

Cause: The supervisor waited for each new site to open its log, and a site exited if it could not. The same loop rotated
logs and wrote cluster.json.

Fix: A site waits at most 5 s for its log, and runs without it. Logs and cluster.json have their own threads.

Cost: A site whose log could not be opened logs nothing until its next start. `cluster up` prints that.

Test: `tests/end_to_end/test_supervisor.py::test_a_site_restarts_without_its_log`,
`test_a_stalled_inventory_write_delays_no_restart`.
