# RD8: a voter with a full disk and the longest log blocks an election of all voters

State: fixed

Found by the independent tester `replica-followup`, a model. After a reboot, all voters ran and none served.

Cause: It refused every candidate for entries that it had only in memory, and could not campaign itself.

Fix: A voter whose disk has stalled compares candidates with the durable end of its log. It has acknowledged nothing
beyond that.

Test: `tests/replication/test_simulator.py::test_voter_with_a_full_disk_completes_an_election_of_all_voters`.
