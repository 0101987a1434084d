# PA6: voters with slow disks elect no trainer

State: fixed

Found by the independent tester `pairs`, a model. With 1.7 s per sync, the site answered 503 for all of 40 s.

Cause: A campaign timed out after 3 s, before two writes in sequence. Among five voters, candidates also overtook each other, since each is
silent while it writes.

Fix: The timeout grows by four slow writes, and doubles up to 24 s. A candidate outwaits a rival's refusal for as long, and later campaigns
start at a random multiple of the write time. Simulated failovers at 1.7 s now take 7 to 12 s. The doubling alone left 16 to over 90 s for
five voters. Without the random start, 2 of 32 trials with five voters took over 90 s. See also RH9.

Test: `tests/replication/test_simulator.py::test_voters_with_slow_disks_elect_a_trainer`.
