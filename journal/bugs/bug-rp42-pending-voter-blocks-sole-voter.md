# RP42: a sole voter that reboots while a second one joins is never elected

State: fixed

Found by a developer, a model.
Simulated schedule 308631 did not recover. It was not reproduced with real processes.

Cause: The election needs the pending voter (RP6), which had entries that the sole voter had sent but not yet written.
So it refused, and could not campaign itself.

Fix: It refuses only for entries that it knows to be committed.

Test: `tests/replication/test_node.py::test_pending_voter_refuses_the_sole_voter_only_for_committed_entries`.
