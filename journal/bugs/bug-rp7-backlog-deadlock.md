# RP7: a large uncommitted log stops all replicas after an election

State: fixed

Found by the independent tester `replicas`, a model. Posts were repeated while the followers could not write. After the
next election no replica served, even after restarts. The tester `clients` found it too.

Cause: Each pending post was appended again every 2 s, without a bound. A follower with over 48 MB refused entries until
a commit, and a new leader can commit only through its own first entry, which lay beyond them.

Fix: A follower whose disk keeps up takes entries until it has one of the leader's epoch. A leader appends a proposal
once, and only within 17 MB of uncommitted entries; a command is at most 16 MB. Two sites that 0.5.0 had stopped, with
logs of 69 and 90 MB, were ready 3.6 and 4.0 s after the upgrade.

Test: `tests/replication/test_simulator.py::test_new_leader_commits_a_backlog_that_exceeds_the_memory_limit` and
`test_leader_bounds_its_uncommitted_entries`.
