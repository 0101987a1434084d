# Checking P6 and P7 from outside, on one machine

**Problem.** A site's own byte counter and audit log cannot show that it keeps P6 and P7: a bug in the
accounting is in both. Retransmissions, acknowledgments and resets come from the kernel.

## Options

| Question | Chosen | Not built, and why |
|---|---|---|
| Byte counts | `AF_PACKET` capture with kernel timestamps. It takes 0.3 core at 400 sites, decryption included | Polled nftables counters: a window is only as exact as the polling period |
| Attribution | One namespace per site, MTU 1500, `gso_max_segs 1` | Loopback: all sites share one source address, and its 64 KB MTU hides headers |
| Plaintext | Passive decryption with a TLS key log: every edge, during every fault | A TLS relay splits the TCP connection that P7 measures. A test neighbor sees one edge |
| Delay | One TUN device and a queue; the kernel had no netem | wirefilter needs two processes per site |
| Power loss | Copy the loop device's image, which lacks unsynced pages, and mount the copy | SIGKILL alone keeps the page cache, so it cannot expose a missing sync |

## What it found

- `/v1/status` combined the step of one checkpoint with the counters of the next: 7 of 6,607 polls. After
  the fix, 0 of 89,941.
- At 5 KB/s, some edges of a degree-25 hub never trained, as the simulator had predicted. After the fix all
  trained within 60 s.
- The largest 1 s window is at the onset of a partition, not at its heal: about 80 KB at a hub, against 63 KB
  without a fault. The guess on paper was 90-100 KB from retransmissions; twelve onsets at varying phases
  peaked at 79,452 bytes.
- Another wrong guess: that unmetered SYN-ACKs would push a hub over 5 KB/s in a one-way partition. The
  peak was 45,218 bytes in 10 s.
- On a full ext4 volume 10 of 25 writes still succeeded, since LMDB overwrites free pages. `failing-disk`
  exists so that every commit fails.

## Faults of the harness itself

- The marker search knew two float32 readings only in the order AB. The broken build that leaks exactly two
  was caught in an even minute and missed in an odd one. Both orders are searched now. The runs at e6f7f35
  predate this, so they would have found two readings only in some minutes, and three or more always.
- The independent wire format twice lagged behind a smaller batch and flagged every training frame. In that
  state the "extra header field" build counted as caught for the wrong reason, so all builds were run again.
- A 10 s wait for the exit on a corrupt store expired on saturated cores before the site had logged anything.
  No promise limits that time, and the wait is now 120 s.
- One `fsfreeze` of one site passed on a build that was later shown to hang under it. The hang probably
  depends on which call meets the frozen file system first, so one passing freeze is weak evidence.

## 400 sites did not fit

The VM shared its host (up to 30% steal time per core), and other jobs ran on it.

| Attempt | Result without any fault |
|---|---|
| 400 sites, 12 cores, virtual disk, first model, no requests | 130-140 MB/s written; 80-83% of updates on two sampled sites |
| 400 sites, tmpfs, lighter model, 20,000 requests/s, clients on the same 12 cores | p50 176 ms |
| The same with 2 of the cores reserved for clients | p50 150-237 ms, 29% errors |
| 200 sites on 6 cores, 10,000 requests/s | p50 4-12 ms, p99 92-2,179 ms |
| 150 sites on 6 cores, 7,500 requests/s | p99 2,313 ms in the first 30 s; 4-5 ms between minute boundaries later in the run |

At 150 sites the serving threads used 2.25 cores, the trainers 2.56, and ingest 0.53, which is mostly the
harness's own probe writes. In a profile of one site, 58% of the serving thread's samples were in the socket
write. Latency spiked at the top of each minute, when the feed posts to every site at once; whether the sites or
the clients' two cores cause that was not separated. Timings at 400 sites need more machines.

In the saturated 400-site run, the busiest site (about 3,000 requests/s offered) answered under one request
per second within the 2 s timeout for 80 s. The cause is not established. One candidate: a client that times
out reconnects, and the starved site spends its CPU share on requests that were already abandoned.

## 400 sites on 11 cores

At `8b8ba62`, 22 scenarios at 20,000 requests/s, each site its own `site run`. Without a fault the cores were
20-27% idle and p99 was 1-4 ms. P1-P7 and P9 held over 16.5 million responses. P8 and the p99 target failed
whenever something took the spare cores:

| Event | Effect on healthy sites |
|---|---|
| 40 interpreters start at once | They import for 12 s. The hottest site gets only a fair share: 14,245 errors, p99 2.4 s |
| About 600 edges reconnect after a heal | p99 1.3 s for 3 s; no errors; slowest update rate 93.8% |
| 40 paused sites resume | 184 errors; p99 1-2 s for 5 s |
| Two episodes of 20-25 s, one with no fault at all | 13-16% errors. Steal rose with them, so other jobs on the host are suspected, not proven |

Two faults of the harness showed too. The poll that closed a backup's window came after the restore, so the
rolled-back `update_count` read as a stall; the sites are now polled in between. And skipping concurrent polls
had weakened the P1 check, which now compares each poll with the highest count received before it was sent.
Both changes were reviewed independently.

## A delay spike breaks P7 at a small budget

The uneven region at 400 sites and 5 KB/s exceeded 10,000 bytes in 1 s at two hubs (10,532). The guess was
retransmissions at 1% loss. The capture showed otherwise: the delay line shared a CPU with the feed, stalled for
about 3 s at the top of a minute, and then delivered every held frame with its retransmissions. A hub's kernel
answered each with a duplicate acknowledgment or a reset, about 6,000 bytes, on top of a full bucket of the
site's own frames. Real networks do this too, so the accident became the `delay-spikes` scenario. At 30 sites
it gave 11,852 bytes for 2.5 s spikes and 13,458 for 4 s; the default budget peaked at 80,920 of 100,000.

After the fix (`80a41bb`: fewer bytes in flight) the 400-site run peaked at 9,927 bytes of 10,000. The hubs at the
default budget fell from 463,778 to 387,838 bytes in 10 s. In the 5 KB/s run the spikes also cost 0.5% of the
requests on 11 cores, probably through the reconnections that follow; the default budget had no errors.

## The final commit on 16 cores

With half of the cores idle, `1de4986` passed P8 in all 14 windows. Three runs needed a second look:

| Run | Symptom | Finding |
|---|---|---|
| First `--supervised` run | Restarts "served" after 0.5 s, 27 s latencies, no requests in the last two faults | The VM was suspended for about 90 s: its wall clock jumped against the monotonic clock, by which the generator counts. Void. It also ended a lost-disk accuracy run. |
| The same run, partly before the suspension | 14 backward steps, at hot sites. The four listed were not flagged within a generator process | Each process derived its clock offset from two reads, so two processes could differ by more than a loopback request takes (0.1-0.3 ms). That is an inference: the record had been deleted. The processes now share one offset, with no tolerance added. The repetition had 0 in 2.0 million responses. |
| Backups at 30 sites | 4 and 3 failed requests in two backup windows, at the sites that were killed right after the window | Unknown, and this record had been deleted too. A generator clock 30-90 ms behind the wall clock would explain it. Eight further rounds, with the shared offset, had none. |

Keep the record of a run until its result has been read.
[clock-steps.md](clock-steps.md) has the later attempts to reproduce these.

## Second review of two changed tests

- **`refill_budget`** (`80a41bb`) also lifts the limit on unacknowledged bytes, which had begun to hide the refill.
  Schedule, limit and assertion are unchanged. With seeds 0 to 2, neither defect alone violates P7, and both together
  do, so the case still depends on the refill. A refill alone in `create_successor` fails
  `test_successors_keep_serving_while_every_commit_fails`. Accepted.
- **`readings-in-embedding`** (`4e4b3a6`, `2da58ef`) leaks the same two float32 readings as before, 8 bytes of the
  live embedding, which is the shortest pattern that the marker search knows. It was caught in four of four runs, in
  even and odd minutes, as `<f4` markers. Accepted.
- **`refill_budget` again** (`a828f6d`) adds a 10% larger burst. Of the eight combinations of its three defects, only
  all three violate P7. Accepted, but a mutant that needs a new defect after each fix says little about reconfiguration;
  the unit test above does that.
- **The two stall tests of the transport** (`894012d`) keep every earlier case, and add the step just before the
  timeout and the end of a delay. Accepted.

## Release 0.3.0 on one machine

On 16 cores, `d0d4eed` passed all 23 windows. Two observations:

- **`pause-all` recovers slowly.** On 11 cores, at `913781c`, the hottest site served again after 14.4 s, and after
  3.2 s at most if the generators were paused too. The probable difference is the abandoned connections in the accept
  backlogs, up to 4,096 per site. Only the TLS path can discard them: over plain HTTP they look like half-closed clients.
- **All three runs on 11 cores failed P8**, one of them without a fault. They were not repeated. The cores were 9 to
  16% idle, against 28 to 38% at `1de4986`, and the 16 cores 45% against 53 to 58%. Other jobs ran on the remaining
  cores, and a real-time probe woke on every core 100 times a second. Alternating runs without the probe showed no
  regression against 0.2.0: at 100 sites on 4 cores, 31, 31 and 25% idle against 31, 30 and 28% now, and at 400 sites
  the figures in docs/verification.md. So the transport's gain under `delay-spikes` is confirmed here only at 5 KB/s
  (no errors, p99 301 ms, 6,570 bytes in 1 s).
