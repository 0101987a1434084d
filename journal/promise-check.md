# The promise check of 0.4.0

## Problem

The model, screening, the transport, the checkpoint store and replication were rewritten or added. Each had been
checked alone, and only by its tags: a site that names one embedding and uses another would have passed. The author
of this check wrote none of the product's code. The promises are P1-P9 of `docs/promises.md`, the replica guarantees
of `docs/replicas.md`, and the service level of the brief.

## Checking values

| Decision | Chosen | Alternative, and why not |
|---|---|---|
| A neighbor's embedding | Recomputed from that neighbor's disk, at the tagged step | Decrypted frames would pass a sender that tags an old embedding anew. Not built. |
| Weights and readings | A second process samples both stores every 0.4 s | An export after the run cannot say when a late reading arrived. |
| History | Rebuilt from the merged readings | Replaying the posts would share the site's incremental screening and its caches. |
| Probe writes | 60 days old, before the window | Each would otherwise be another version of the readings. |

The check imports the model, so it tests everything between the disks and the client, but not the arithmetic. While
readings or the origin change, any combination of the last seconds' versions may match.

| Broken build | Mismatches |
|---|---:|
| Tags a neighbor and ignores it | 199 |
| Sends its first embedding under new tags | 435 |
| Serves the training weights instead of the saved serving weights | 44 of 439 |

Wrong guesses: a tolerance of 0.05 missed the third build, because a minute of training moves a forecast by about
0.01; it is now 0.006, for two decimals. After an empty disk, the probes are the newest readings, so the sampled
window must end at the newest reading and not at the clock (15 false mismatches; then 0 of 565, nulls included).

## On real machines

Both runs used `9a9ff21`. No later commit up to this entry changed `src/`.

400 sites with 28 days of history ran on 100 one-core VMs over HTTPS; the 20 busiest had 3 to 8 replicas, 447 processes
in all. The load was Zipf 0.99 from 40 machines. `verification.dirty_feed` corrupted every second site. All clocks were
set forward, so that midnight fell inside the restart after the first power loss. The VMs' network is tunneled on the
same core, and the packet capture and the disk sampler ran there too.

| | Run 1 | Run 2, on the same sites |
|---|---|---|
| Load | 20,000/s for 480 s; 4 probe writes/s per replica | 10,000/s for 190 s; 0.5 per replica |
| Faults, of 10 machines unless stated | Pause 30 s; SIGKILL; half against half 30 s; power loss after 8 s at 20 IOPS; 2 destroyed and replaced; power loss of all | Pause; partition; power loss |
| Responses with a violation of P3, P4 or P5 | 0 of 9,178,613 | 0 of 1,882,649 |
| Values that differ (13 sites, 5 replicated) | 0 of 11,623; 1,295 more could not be recomputed | Not checked |
| Gradients applied twice | 0 of 2,402,434 | 0 of 5,401,370, with those of run 1 |
| Acknowledged readings lost, apart from destroyed single sites | 0 of 243,316 | 0 of 74,696 |
| Largest peer traffic in 1 s and 10 s | 23,778 and 134,222 bytes | Not checked |
| **P8: healthy site under 95% of its updates in a fault** | **64 of 1,835**; lowest 71% | **1 of 1,088**; 90% |
| Sites under 95% without any fault | 41; lowest 75% | 0 |
| **P8: failed requests of healthy sites** | **230** of 3.5 million | 0 of 549,598 |
| p99 of healthy sites in a fault (target 10 ms) | 35 to 257 ms | 14 to 15 ms |
| Serving after a restart (target 5 s), median and worst | 8 to 13 s; 29 s | 8 s; 14 s |
| Joint after a restart (target 10 s), worst | 40 s | 15 s |
| Faults of a minority that cost a site over 1 s or any request | 3 of 47 | 0 of 36 |

**P8's check fails, and was not fixed.** All 64 cases were on the 46 machines that also ran a replica of a busy site. The
busiest were at 100%, and shed steps without a fault too, so the cause appears to be overload and not waiting for a
neighbor. Run 2 was added to test that, not to replace run 1. Its one case was not investigated.

**Restarts are slower than those of 0.3.0** (worst 7.5 to 10.7 s, [real-machine-verification.md](real-machine-verification.md)),
though on machines with more processes, so the two are not comparable. One saturated machine with six processes
needed 29 s to serve and about 55 s to answer every request. The next fault began after 37 s. The 230 errors are its
sites', and a replicated site with one replica there and one destroyed stopped serving for 14 s. The other two gaps
were 1.7 s in the partition and 1.2 s in the power loss.

50 of 67 and 23 of 36 replica faults missed "joint within 10 s". In the examples that were read, the gap equals the
fault's duration: the same fault had hit a neighbor, so this run does not measure that target.

### What the first analysis of run 1 reported

| Finding | Cause | Evidence |
|---|---|---|
| 12,320 and 28,143 backward steps | The clients' clocks were up to 204 ms apart, and the checker allows 100. | Offsets were measured afterwards with UDP round trips under 3 ms, and subtracted: 0 at 100 ms, and 6 at 25 ms, about the clocks' drift since. Without any correction, 0 within a generator and 0 of 483,413 direct polls of replicas. Run 2 synchronized first. |
| 117 wrong values in the partition | The check read the readings of a cut-off replica. | It now takes the replica with the newest reading: 0 of the same responses. |
| 27 writes acknowledged without a majority | The power loss of all was recorded with one start, but reached the second half 1.6 to 3.2 s later. | The last was sent 1.8 s after that start, and each is on every replica. |

Not checked on real machines: the content of packets (P6), which the harness decrypts on one machine; full disks; and
the service level's 97% of neighbors and 90% of gradients. A destroyed machine took its capture and audit log with it.

## Review of replaced fault tests

| Change | Result |
|---|---|
| The transport's unit tests were replaced by simulated outcomes | **Weaker.** Four rules still exist: refill before a charge, the admission of handshakes, their half of the window, and the reconnection delay. Six mutants of them passed all of `tests/transport`. `test_budget_rules.py` now fails for each. |
| Stall rule and its tests removed | The rule is gone. The new bound of 8 s for a live edge is the measured worst case, with little slack. |
| `no-budget` build | **Was no longer caught:** unthrottled traffic fit its budget. Caught at the lower budget. |
| Only the first horizon after `confirm-level` | **Weaker;** all three are checked again, and pass. |
| `refill_budget` burst 1.1 to 1.2 | Acceptable: at 1.1 it breaks no limit. The limits are unchanged. |
| `null` with `no_readings` after an empty disk | Needed, but excused until the end of the run. `--values` checks each `null` exactly. |
| `update_count` across replicas | Unchanged for one process, and right for replicas. |
| Pacing and deferral tests | They follow a changed rule: late steps are now shed. The simulator exempts only the overloaded site from P8. |
| Restore, audit limit, publisher, trainer, peer port, demo | As strict, or renamed. The restore test no longer reads the state that was moved aside. |
| `unsynced-checkpoints`, `burst-after-heal`, `frames-to-non-neighbor`, `readings-in-log` | Rerun, and caught. |

`storage/step_log.py` has no defect that reading found: a step is confirmed after an `O_DSYNC` write, a torn slot leaves
the previous one, the marker is never ahead, and the first save after a start or a failure goes to LMDB. A reader in
another process that stalls across an LMDB commit can get an older, but whole, checkpoint.
