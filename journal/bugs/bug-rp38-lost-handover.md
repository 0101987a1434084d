# RP38: the step goes backward after a lost handover

State: fixed

Found by a developer, a model. Schedule 3637 of 10,000 in the simulator: the successor served step 15 while the former
trainer served 14 for another 30 ms.

Cause: A trainer that hands over promised its vote to the successor. If the message was lost, the successor won an
ordinary election with that vote, and did not wait for the former leases, which rested on another follower's later
promise.

Fix: The former trainer promises to nobody. Only a campaign that names the handover is exempt from that promise.

The first version exempted it only from the preceding epoch. Schedule 6723 showed that another message can bring the new
epoch first; the handover then failed.

Test: `tests/replication/test_simulator.py::test_successor_without_the_handover_waits_for_the_leases`.
