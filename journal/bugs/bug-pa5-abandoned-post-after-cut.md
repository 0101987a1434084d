# PA5: a post that was abandoned during a cut overwrites its correction

State: fixed

Found by the independent tester `pairs`, a model. The older value stayed in 4 of 4 trials.

Cause: The proposal waited in the follower's TCP buffer, and the trainer appended it whatever its age.

Fix: The trainer refuses a proposal if its follower's promise has expired since. The follower sends it again only if the client still waits.
On a slow link, a proposal over 64 KiB itself delays the heartbeats, so each attempt could be refused. The trainer therefore holds such a
proposal. Each proposal and probe names the first earlier one whose client still waits, and the next timely one releases or discards it.
A delay under 0.8 s cannot be told from a concurrent post (ST30).

With a post of 25,000 readings and a cut of 1.8 s, the correction stayed in 4 of 4 trials (before: 0 of 4), and a post whose client waited was stored.

Cost: an import of 4 MB at a follower took 21 s at 4 Mbit/s, as before, and 121 s instead of 110 s at 1 Mbit/s (one run each).

Tests: `test_proposal_from_before_a_cut_needs_its_client` and `test_large_proposal_from_before_a_cut_needs_its_client` in
tests/replication/test_simulator.py. The abandoned case of the latter failed without the fix.
