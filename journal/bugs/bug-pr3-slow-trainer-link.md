# PR3: a trainer with a slow or lossy uplink does not hand over

State: fixed

Found by the independent tester `promises`, a model.

- **Symptom:** healthy replicas answered 503, with up to 51 s without a confirmed post. After RP28's fix, half of the steps were still lost.
- **Cause:** heartbeats renewed the lease on their own connection, and no fault described entries that commit slowly.
- **Fix:** the trainer hands over if a step takes 5 s to commit, or 3 of 8 take 0.75 s. Steps behind large commands do not count, nor do
  those while a voter's disk explains the delay. It then reports `replica_slow_link` and is a last resort for 10 minutes, which also limits
  the handovers if all links are slow. A first limit of 2.5 s caused a handover during an 8 s delay of all links.
- **Cost:** no post is accepted while the successor receives the last entries, for at most 10 s.
- **Test:** `test_trainer_with_a_slow_link_hands_over_and_elections_end` in tests/replication/test_simulator.py.
