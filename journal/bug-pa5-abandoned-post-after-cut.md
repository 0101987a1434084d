# PA5: a post that was abandoned during a cut overwrites its correction

State: partly fixed

Found by the independent tester `pairs`, a model. The older value stayed in 4 of 4 trials.

Cause: The proposal waited in the follower's TCP buffer, and the trainer appended it whatever its age.

Fix: The trainer refuses a proposal if its follower's promise has expired since. The follower sends it again only if the client still waits.
What remains: a delay under 0.8 s, in which the proposal equals a concurrent one (ST30), and a proposal over 64 KiB. On a slow link, such a
proposal itself delays the heartbeats, so each attempt could be refused.

Test: `tests/replication/test_simulator.py::test_proposal_from_before_a_cut_needs_its_client`, and the expected failure
`test_large_proposal_from_before_a_cut_needs_its_client`.
