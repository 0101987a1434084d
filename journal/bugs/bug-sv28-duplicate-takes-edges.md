# SV28: a second process with a site's identity took its edges for seconds

State: partly fixed

Recorded in [transport-state-machine.md](../transport-state-machine.md), and shown by the independent tester `known`, a model: the copy held an edge for 4.2 to 6.1 s.

**Cause.** A new incarnation always replaced the open connection, and was recognized as a copy only when the original returned.

**Fix.** While the open connection has delivered a frame within 1.5 frame periods and is not reset, a new incarnation must dial again. If the
original is then still sending, the newcomer is the duplicate. A higher epoch is accepted at once. The same holds while the original's kernel
acknowledges frames, so a paused or late process keeps its edges until their timeout of 5 s.

**Still open.** After that timeout, or if the original's whole host is silent, the copy holds the edges until the original returns. A neighbor then
receives the same packets as when a dead site is restored on a new machine, which it must accept.

**The tester's script** also fails when CPUs are saturated, because it counts every `partial` forecast as the copy's doing. On two loaded cores, 2cf0886
and 2ea76d5 ran side by side six times. They failed in the same run, by 11.4 and 10.8 s, and so did 2cf0886 without any copy, by 10.2 s. No copy
got an edge. A replacement excused a gap while a site sheds training, and was not kept. The original script, which excuses nothing, passes on
free cores: 0 s of 30 without a neighbor, in one run.

**Tests.** `test_second_process_takes_no_edge_from_one_that_is_sending` and `test_copy_takes_no_edge_from_a_paused_process`.
`test_copy_takes_no_edge_from_a_site_whose_host_is_silent` is expected to fail.
