# RC3: a reboot beside a full disk stops the site

State: fixed

Found by the independent tester `replica-changes`, a model. All three voters ran, and none served. This was a regression
of RP5's fix.

Cause: The election of all voters needed a durable vote from each.

Fix: It needs every voter to compare its log, but durable votes only from a majority. A voter whose disk has stalled
answers at once, and says that its vote is not durable.

Test: `tests/replication/test_simulator.py::test_voter_with_a_full_disk_completes_an_election_of_all_voters`.
