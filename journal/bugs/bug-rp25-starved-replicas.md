# RP25: starved replicas lose their leases again and again

State: open

Found by a developer, a model. Three replicas on one core with 32 busy processes had 4 to 12 elections in 25 s.

Cause: A server that does not run for 0.8 s sends what a paused or dead one sends: nothing.

Fix: None. The others must replace a silent trainer within about a second, so any timeout that tolerates this load
breaks that promise. A starved worker already gets 30 s, because its server can tell. No change is lost and no answer is
wrong. Give each server a fair share of a core.

A site's own clients can apparently cause the same. In run 15 of the [national fault check](../national-faults.md), the hub's `site update` caused four or five reloads in 6 s at each replica. Requests timed out,
and their clients reconnected. The epoch then rose by 7 within 16 s, all three replicas answered direct polls with 503, and 105,958 requests failed in 20 s. A sample soon afterwards had the CPUs 25% idle.
`benchmarks.busy_site.stall` reproduced that, with 8 and 11 elections. The first server ran the replication on the loop that also took its share of the clients.
It now keeps at most 256 connections, which left one election in each of three runs, and a reload no longer stalls the site ([the runs](../large-reloads.md#after-a-stall)).
A flood no longer does so with `--servers 1` either, since [an iteration of the loop is bounded](../reconnect-storms.md). A server that the machine itself starves remains open.

On [several machines](../several-machines.md), the first trainer of a hub of 5,000 detectors on 6a2e9fc8 lost its role twice without a fault. After the first start, it lost its lease 5 s after its election.
After a power loss of all three replicas, it handed over as `worker_stalled` after 40 ms, and the next election came 16 s later. The site gave no answer for 28 s, against 19 s after another such power loss.
No reading was lost. The causes were not examined, so these may be another bug.

In run 5 on [several machines](../several-machines.md), on da889094, a successor also handed over as `worker_stalled` at its first step.

In [run 19](../national-faults.md#all-400-sites), on CPUs that 400 separately started sites kept over 90% busy, a main server with 0.2 cores lost the lease 16 times without a fault of its own. It waited for a CPU for half of the time.
Extra servers no longer share its weight, which has not been run at that size.

Test: `tests/replication/test_simulator.py::test_starved_trainer_keeps_its_epoch`.
