# DR12: After a failover, a large site sends its whole model

State: fixed

Found by the independent tester `quorum`, a model. At 5,000 detectors and 10 Mbit/s the step stood still for 24 to 29 s, with a handover for
`slow_link` (`quorum/failover_resends_whole_model.py`).

**Cause.** Differences were coded per connection and per worker, so a successor's first step was whole: 9.5 MB. A step's own size was not part of the
allowance for a slow link.

**Fix.** The worker, its server and each connection code the first step from the last one in the log. A follower that lacks that step ends the
connection, and then gets the whole one. The allowance counts the step's bytes. The gap was 3.4 and 5.0 s in two runs on a busy machine.

**Cost.** One field of `Append`.

**Test.** tests/replica/test_replica_link.py: `test_first_step_of_a_trainer_refers_to_the_followers_last_one`.

**Left.** A lease still carries the changed blocks of the forecast on the connection of the heartbeats: up to 634 KB at 5,000 detectors.
