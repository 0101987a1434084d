# DR1: Any change of a document stops all replicas of a large site

State: fixed

Found by the independent tester `quorum`, a model. One `site add-token` at 2,000 detectors and 10 Mbit/s gave 503 for seconds at all replicas, and
often failed (`quorum/document_change_stops_site.py`).

**Cause.** Each access grant to a follower with an older version had the whole configuration, 650 KB, on the connection of the heartbeats.

**Fix.** A grant has only the items that changed since the follower's version, with a digest of all positions. If those exceed 4 KB, the follower
takes the version from its own log. Only one that is behind, or takes no entries, gets them with a grant: on the connection of the entries, and not
again before that can have arrived.

**Cost.** Replica wire version 5. After a large change, a follower has no lease until the entry has reached it.

**Test.** tests/replication/test_simulator.py: `test_change_of_a_document_is_sent_once_and_ends_no_lease`,
`test_follower_that_takes_no_entries_gets_a_changed_document`, on the simulator's new limited links.
