# NF2: a starved server kills its worker as hung

State: fixed

Found by a developer, a model, in run 18 of the [national fault check](../national-faults.md#all-400-sites). When 402 sites and replicas started at once, 24 killed their first worker with "the worker is hung". A replica of the hub did so under load.

Cause, from reading: A worker that sleeps at three checks in a row counts as hung, unless the server is running one of its calls. A server whose loop takes 0.25 s per iteration runs that check before it reads the worker's next call,
or before it writes the next part of a large reply. The worker then sleeps only because of the server. The servers of that run had less weight than the workers.

Fix: A worker does not count as blocked while its socket awaits the server's read or write. A stopped worker leaves that socket full or silent, and is killed as before.

Failed attempts: Neither a server that was paused for 0.3 s at a time, nor 30 sites that started on one CPU, reproduced the kill with whole processes. So the cause is shown only by the test.

Test: `tests/server/test_worker_supervisor.py::test_worker_that_waits_for_a_late_server_is_not_hung`.

Run 19 had no such kill, but its servers also had more weight.
