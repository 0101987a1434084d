# RD1: the advice for recover names a voter with a full disk

State: fixed

Found by the independent tester `replica-followup`, a model. `recover` refused the replica that had 6 confirmed
readings, and accepted one without them.

Cause: Replicas compared their logs in memory, of which a stop keeps only what is on disk.

Fix: They compare the durable ends of their logs.

Test: `tests/replication/test_simulator.py::test_entries_that_are_only_in_memory_make_no_survivor_newer`.
