# RE3: nothing commits if a voter fails while another catches up

State: fixed

Found by the independent tester `replica-second`, a model.
No problem named the cause. This was a regression of RC1's fix.

Cause: An admission was announced only after the catch-up, when the third voter could no longer hear of it.

Fix: A replica announces it at its first contact, so the site continues. If the third fails within that round trip, the
trainer reports `replica_no_majority`.

Test: `tests/replication/test_simulator.py::test_voter_may_fail_while_another_catches_up` and
`test_moved_voter_commits_nothing_that_its_former_disk_could_outvote`.
