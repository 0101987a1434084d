# SV28: a second process with a site's identity took its edges for seconds

State: partly fixed

Recorded in [transport-state-machine.md](transport-state-machine.md), and shown by the independent tester `known`, a model: the copy held an edge for 4.2 to 6.1 s.

**Cause.** A new incarnation always replaced the open connection, and was recognized as a copy only when the original returned.

**Fix.** While the open connection has delivered a frame within 1.5 frame periods and is not reset, a new incarnation must dial again. If the
original is then still sending, the newcomer is the duplicate. A higher epoch is accepted at once. An original that is silent for longer,
as in a pause, is still replaced until it returns, since it cannot be told from a dead one.

The script passed in 1 of 3 runs. In the other two the machine was overloaded (`training_shed`): the copy used no neighbor, but the
original lacked one for 0.7 and 1.5 s. Whether the load alone caused that is not established.

**Test.** `test_second_process_takes_no_edge_from_one_that_is_sending`. `test_copy_takes_no_edge_from_a_paused_site` is expected to fail.
