# Checking replicated sites from outside

## Problem

The simulator checks the protocol, but not its driver, the stores, the API or the client. The outside
checker knew only sites of one process. The author of this check wrote none of the replication code.

## Design

| Decision | Chosen | Why |
|---|---|---|
| Step order | The load's responses, plus a direct poll of each replica 20 times a second | A client that fails over avoids the very replica that could be stale. |
| P9 | 4 probe writes per second to each replica; each must be on **every** replica afterwards | A cut-off trainer could acknowledge for only 0.8 s. |
| P1, P2 | The audit logs must agree, and P2 is checked on their union | One log can miss the other epoch. A fault of replicas excuses no loss. |
| `update_count` | Never lower on one replica, nor with a higher step on another; only while it serves | Only forecasts are ordered across replicas. The check of a single process is unchanged. |
| P7 | All replicas' packets count as the site's | A successor must not get a second budget. |

## Broken builds of the live system

| Build | Caught by | Violations |
|---|---|---:|
| No lease wait in an election | step order | 312 |
| No lease wait in a step switch | step order | 51 |
| No fencing: a trainer renews its lease without a majority | a minority answers 503 | 316 |
| Acknowledgment by a minority | an acknowledged reading is missing | 7 |

The first build makes the trainer's lease 3 s while voters still wait 0.8 s. A shorter wait alone was not
tried, because a successor needs about as long as the lease for its first step. The neighbors' refusal of
an old epoch has no live broken build: with a working lease, no old trainer sends.

## Defects found

| Finding | Evidence | After the fix |
|---|---|---|
| A follower's status combined a new step with older counters | 2 of 1,866 poll pairs, after a loss of the majority or of all disks' writes | 0 of 2,492 |
| When all disks failed, the site stopped serving, unlike a single process. The trainer resigned, and no vote could be saved. | 3,951 of 13,405 requests failed | 0 of 19,551 |

With 15 scenarios and 3 sites on one oversubscribed machine, no promise was then violated. Two of 36
serving gaps exceeded the 1 s target: 1.02 and 1.09 s. The probable cause is a trainer that fails during
a switch, when the followers have returned their leases: the gap is then the lease, an election and a
commit, which leaves only 0.2 s of slack.

## On real machines

`c3b2e67`. One site with 4 neighbors and 28 days of 50 detectors ran on three one-core VMs, 64 to 87% busy;
6 other sites ran on two more. `benchmarks.client_load` sent 3,000 requests/s (the busiest site's share of
the reference load) and 3 posts/s over HTTPS, with a 2 s deadline from the scheduled time. The observer
added 12 writes/s. Each fault hit each of the three machines in turn, 14 to 21 s apart, so any 60 s
contains several faults. The cells are the worst case.

| Fault | Run | Trainer hits | Failed or late | Slowest, s | Serving gap, s | Training gap, s | Joint gap, s |
|---|---|---:|---:|---:|---:|---:|---:|
| SIGKILL | 2 | 3 | 0 | 0.52 | 0.36 | 2.4 | 1.7 |
| Pause, 7 s | 2 | 2 | 0 | 0.66 | 0.40 | 2.6 | 2.1 |
| Cut off from all, 7 s | 2 | 2 | 0 | 0.66 | 0.40 | 2.0 | 2.1 |
| Power loss | 2 | 1 | 0 | 0.47 | 0.32 | 2.0 | 1.8 |
| Cut off from the other replicas only | 1 | 2 | 0 | 1.13 | 0.12 | 2.0 | 1.2 |
| Power loss and deleted `state/` | 1 | 1 | 0 | 1.53 | 0.24 | 1.6 | 1.5 |
| Rolling restart, once | 1 | 2 | 0 | 0.26 | 0.16 | 2.6 | 1.6 |

- An empty replica served 1.9, 2.4 and 2.2 s after its start command. Its disk was emptied, not replaced.
- After a power loss of two replicas, the site served 3.4 s and was joint 4.6 s after the first was
  started again; after one of all three, 4.2 and 4.7 s. Replicas without a majority answered all 363
  checked polls with 503, and acknowledged none of 63 writes.
- Run 1 had 1,416,420 responses and run 2 561,595, with no violation: no backward step, no gradient twice,
  and none of 11,369 acknowledged readings lost. The site's largest windows were 11,740 bytes in 1 s and
  66,720 in 10 s.
- All 1,710 posts through the client succeeded while there was a majority. The slowest took 1.78 s.

**Run 1 failed the deadline in its first 10 faults, by the generator's fault.** One 8-core machine with 7
Python processes fell behind before the first fault, and requests waited up to 13 s before they were
sent, while direct polls of the replicas took 4 to 7 ms. It caught up after 200 s. Run 2 repeated those
faults at the same rate from four machines, so its step order allows 100 ms of clock skew; that of run 1
is exact. The longest serving gap of run 1 was 0.88 s, after a SIGKILL of the trainer.

## Null forecasts

The `empty-disk` scenario of a single process failed P3 with 305 responses: a detector without readings
now has the documented forecast `null`, which the generator refused. A `null` with the flag `no_readings`
now has its own defect bit, which the checker excuses only after that site's empty disk. Any other `null`
is still a violation.
