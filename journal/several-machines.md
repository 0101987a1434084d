# 0.7.0 on several machines

## Questions

0.7.0 has only run on one machine. These are the questions that one machine cannot answer.

| | Question | Why one machine is not enough | Smallest cluster |
|---|---|---|---|
| A | Do P1 to P9 hold with the new step record and reading store through real power losses, with separate clocks, and for a hub of 150 neighbors behind an MTU of 1500 with delay and loss? | The local power loss is a copy of a loop device, all sites share one clock, and the local delay line is our own code. | A machine per replica of the hub, a few for the other sites, and enough clients that their tunnels are no queue |
| B | Where does the time go in the national load when each large site has its own machine? | On one machine the hub competes with 399 sites and the clients, so its own limit is hidden. | 8 cores for the hub, 4 per city, and about 50 each for the small sites and the clients |
| C | Is the cost per site flat from 400 to 4,000 sites, and what breaks first beyond that? | 4,000 sites need 240 GB. | 10 and then 100 machines of one core |

The first attempt at C saturated its one-core machines, so it is repeated on machines of two cores, 100 for 4,000 sites and 10 for 400. A is repeated on the
last commit, at the full 100,000 requests/s, which needs the client machines and small sites' machines of B.

B is in [Where the time goes across machines](time-across-machines.md). All machines are AMD EPYC VMs whose speed differs up to threefold, and whose network is tunneled in user space on their own cores.
A power loss there kills the programs and drops the unsynced writes of an 8 GiB file system. It is no reboot: the monotonic clock and the boot id stay, and the script deletes the sites' files in `/dev/shm` itself.

## The driver

`benchmarks/several_machines` reuses the layout, feeds, probes, load generator and checker of the one-machine benchmarks. It starts nothing on another machine and copies no file.

| Decision | Chosen | Alternative, and why not |
|---|---|---|
| When a power loss began and ended | The host's last heartbeat (50 ms), and its next `serve` | The platform's own times are a second wide, and a write is judged within 0.8 s of the start. |
| Clocks of the record | Each machine takes its offset from one machine over TCP, and keeps it in `RECORD_CLOCK_OFFSET_US`. | Wall clocks are what the test skews. The packet capture used them too, so a step back would have folded two windows into one. |
| The network's floor | Bare TCP exchanges from every client during the load, to the hosts in proportion to their requests | nginx under the same load is a better control, but needs a second run, and cannot answer subsets. |
| Where to check | On one of the machines | A record has up to 5 GB. |

Not checked across machines: the content of peer packets (P6 rests on the audit logs), the values of forecasts, pulled feeds, relays and the registrar. No fault left a replica alive without a majority, so its 503 was not tested.
The checker's "longest gap" after the loss of a majority stopped at its window of 10 s, which made a gap of 28 s look like 10. The table now gives the time until the site served.

## A: faults

The hub has three replicas, 150 neighbors and 5,000 detectors. That is as large as fits: a replica's 6.4 GB and the copies for snapshots share 8 GiB. The MTU is 1500. The delay and the loss are between the hub and all
other sites, and not toward the clients. From "Clocks" on, the wall clocks of some site machines are 30 s ahead and of others 7 s behind, and the replicas' are 0, +7 and -7 s. An eighth is a city and about 50 small sites.
A slow disk has 20 IOPS for the 10 s before the power loss. Each power loss lasts 4 to 6 s.

### Run 1: `6a2e9fc8`, 37 machines, 25,000 requests/s

**No wrong answer or loss** in 18,001,773 responses, 288,928 probe writes and 993,318 checks of a feed's reading at a replica. No request failed at a healthy site. The largest windows of peer traffic were 64,642 bytes in 1 s and 444,744 in 10 s.

| Fault | Healthy sites: p99; p99.9, ms | All edges in use, s | Hub's longest gap, s |
|---|---|---|---|
| Round trip of 100 ms | 31; 94 | | |
| 300 ms with 1% loss | 22; 72 | | |
| The hub is cut off for 30 s | 13; 49 | 12.6 | |
| Clocks | 14; 54 | 1.0 | |
| Power loss of the trainer, twice | 18; 38 and 19; 53 | 16.2 and 14.1 | 0.61 and 0.10 |
| Of a follower | 31; 107 | 2.4 | 0.004 |
| Of an eighth | 30; 69 | 9.1 | |
| Of an eighth, with slow disks | 24; 65 | 10.5 | |
| Of the whole hub, with slow disks | 17; 31 | 26.8 | 19.4 |
| Of everything | | 35.2 | 28.4 |

Bare TCP had a p99 of 15 to 19 ms. At 100 ms the hub used 99.3% of its neighbors, and the worst edge had 5.6 batches a minute. At 300 ms those were 88.2% and 3.8.

- **P8 failed in 18 of 4,645 cases.** The hub kept 33% and 54% of its updates while an eighth restarted; the other cases that were printed kept 85 to 94%. The first guess was that each change of the set of neighbors costs new recordings.
  That did not reproduce on one machine, and both windows overlap the minute's correction of an old reading. It did not recur in run 2.
- The checker also fails P8 for requests that fail over 10 s after a fault's end. These are at sites that had lost power and were still starting.
- A new trainer needs 4.5 to 6.4 s from its election until it trains. After the loss of all replicas, two were elected within 0.2 s, with different epochs.
- **A snapshot needs a full copy on the sender's disk for each receiver.** At the first start the second copy ran out of space seven times, and the hub served after 152 s. docs/replicas.md now states that space.

### Run 2: `0d8ca80d`, 81 machines, 100,000 requests/s, clocks and power losses only

**No wrong answer or loss** in 38,109,797 responses, 155,912 probe writes and 404,910 checks of a feed's reading. Healthy sites kept 95% of their updates in all 3,424 cases.
Five requests timed out at one healthy site, for an unknown reason. The healthy sites' p99 was 20 to 195 ms. After the power loss of a trainer the hub answered within 0.22 s, but trained only after 9 and 24 s, and 448 of its requests failed the second time.

**After both power losses of the whole hub, it never used all neighbors again** in the minute that followed. It served after 22 and 21 s, but its trainer lost its lease 8 to 12 s after it began to serve, was elected again, and so on.
While the trainer served, its link was full: it sent 26 to 43 MB/s, and bare TCP to it took 180 to 610 ms at the median and up to 1.8 s, against a lease of 0.8 s. Its cores were a third idle. The hub's clients need about 65 MB/s, which three of these links carry and one does not.
The likely loop is that the trainer serves first, gets all clients, and then cannot reach its followers in time. Replication shares the link with the clients, and nothing limits their share. It is listed under RP51.

Probes at sites whose clock was 7 s behind failed in the two rounds that began at the top of a minute. The probe posts the interval that has just begun, which is probably in such a site's future.

### Run 3, the release's check: the source of `f41347f3`, 81 machines, 100,000 requests/s, all faults

It has the machines of run 2 and the schedule of run 1, and ran once. **The checker failed P8 and one probe that it files under P9.** P1 to P7 held in 71,167,197 responses, and all 285,885 probe writes and 606,240 checks of a feed's reading were on disk.
The largest windows of peer traffic were 65,987 and 437,572 bytes. All 12 changes of detectors took under 10 s, and no log has a traceback.

| Fault | Failed requests at healthy sites | p99; p99.9, ms | All edges in use, s | Hub's longest gap, s |
|---|---|---|---|---|
| Round trip of 100 ms | 0 | 48; 145 | | |
| 300 ms with 1% loss | **34,119** | 67; 1,788 | | |
| The hub is cut off for 30 s | **53,425** | 1,203; 1,935 | 37.1 | |
| Clocks | **86,697** | 1,860; 2,013 | 0.8 | |
| Power loss of replica 1 | 0 | 26; 74 | 17.8 | 0.003 |
| Of replica 2, a follower | 0 | 13; 24 | 2.1 | 0.001 |
| Of replica 3, the trainer | 0, and 22,796 at the hub | 13; 30 | 60.8 | 0.59 |
| Of an eighth | **25,157** | 1,685; 1,974 | 15.5 | |
| Of an eighth, with slow disks | 0 | 41; 157 | 10.0 | |
| Of the whole hub, with slow disks | 0 | 22; 49 | 39.7 | 22.6 |
| Of everything | | | 38.7 | 18.4 |

At 100 ms the hub used 99.9% of its neighbors, and at 300 ms 98.4%. The worst edge had 7.5 batches a minute in both, against a target of 12. Bare TCP had a p99 of 15 to 18 ms, and 543 ms at the hub.

- **The hub lost its trainer three times while no replica had a fault,** from just after the delay was lifted. Every failure that the checker printed is a timeout at the hub; those under "Clocks" had begun before the clocks changed.
  Bare TCP to the trainer took 107 to 281 ms at the median in two of those periods of 20 s. So this looks like the loop of run 2 (RP51), but it needs no restart: a replica's link at this MTU carries little more than its third of the hub's clients.
  What congested the link first was not found. Run 1 had a quarter of the requests, and no failure at a healthy site.
- P8's update rate failed in 7 of 4,624 cases. The hub kept 23 to 74% in three of those periods, and a small site 90 to 94%.
- **One of 99,687 level probes returned to its earlier value.** Replica 1 had served the new level, and 1.2 s after the post's acknowledgment a replica served exactly the old forecast, once. The reading was on all disks.
  No election was near, the links were congested, and the replicas showed a new step up to 0.4 s apart. Replicas order steps, so the likely cause is a replica that still had an earlier publication of the same step. That is within the 2 s that a reading may take.
  The probe records neither the replica nor the step, so this is unconfirmed, and the check stays as it is.

### The work on overload

Two questions remain from run 3. Why does the hub lose its trainer without a fault of a replica, and do the changes against overload end that? One machine cannot answer them, because there the replicas
have no link of their own that their clients can fill. The machines, the load and the order of the faults are those of run 3, so that the results can be compared. A rehearsal of the scripts has 9 small machines.

### Run 4: `a649edff`, before that work

**No wrong answer or loss** in 66,686,921 responses, 266,914 probe writes and 478,219 checks of a feed's reading. **The collapse of run 3 did not recur, although nothing had been changed against it.** No request failed at a healthy site,
and no election occurred without a fault. So one good run does not show that it has ended.

| Fault | Failed requests at healthy sites | p99; p99.9, ms | All edges in use, s | Hub's longest gap, s |
|---|---|---|---|---|
| Round trip of 100 ms | 0 | 37; 116 | | |
| 300 ms with 1% loss | 0 | 46; 153 | | |
| The hub is cut off for 30 s | 0 | 41; 166 | 10.6 | |
| Clocks | 0 | 50; 160 | 0.3 | |
| Power loss of replica 1, the trainer | 0 | 38; 99 | 19.8 | 0.26 |
| Of replica 2, a follower | 0 | 47; 163 | 2.1 | 0.001 |
| Of replica 3, the trainer | 0, and 17 at the hub | 35; 94 | 14.9 | 0.25 |
| Of an eighth | 0 | 29; 90 | 15.4 | |
| Of an eighth, with slow disks | 0 | 25; 67 | 8.4 | |
| Of the whole hub, with slow disks | 0 | 23; 54 | 30.0 | 21.2 |
| Of everything | | | 29.5 | 21.1 |

The checker failed P8 for two reasons. Four of 3,882 cases kept only 86 to 95% of their updates, all on one machine that lost 46% of its time to its host. And six sites failed requests over 10 s after their power loss, while they were still starting.

- **The links have little room.** A replica sends 21 to 25 MB/s, and the most that one sent was 47. After the second loss of a trainer, the hub's median request took 55 to 240 ms for 3 s.
  These machines use BBR, so that remedy of RP51 did not prevent run 3's collapse.
- Each follower gets 1 MB/s on its bulk connection, and 0.7 MB/s on the control connection, where the leased forecasts precede the heartbeats.
- **A new trainer needed 6.1 and 8.5 s from its election to its first step,** with its step thread 75% busy. It connected 5 neighbors a second meanwhile, and 17 afterward, so it used all of them 14 and 16 s after the loss.
- A restart of the whole hub took 4 s until a replica's engine started, 4 to 5 s more until its port opened, up to 7 s for the slowest replica, and 6 s for the first forecast.
- At the start of some minutes, the trainer's steps took over 1 s, and it used 0 to 70% of its neighbors for up to 3 s.

### Run 5: `da889094`, after that work

It has the schedule of run 4 on other machines of the same sizes. **The checker failed P4 and P8.** No reading was lost, in 266,294 probe writes and 488,235 checks of a feed's reading, and the other promises held in 66,756,892 responses.
The hub did not collapse, as in run 4, and held no election without a fault.

| Fault | Failed requests at healthy sites | p99; p99.9, ms | All edges in use, s | Hub's longest gap, s |
|---|---|---|---|---|
| Round trip of 100 ms | **49,** all at one small site | 103; 456 | | |
| 300 ms with 1% loss | 0 | 69; 237 | | |
| The hub is cut off for 30 s | 0 | 67; 224 | 11.7 | |
| Clocks | 0 | 58; 180 | 0.1 | |
| Power loss of replica 1, the trainer | 0, and **2,070** at the hub | 101; 283 | 37.4 | 0.25 |
| Of replica 2, the trainer | 0 | 20; 49 | 14.8 | 0.14 |
| Of replica 3, a follower | 0 | 17; 64 | 2.2 | 0.002 |
| Of an eighth | 0 | 29; 80 | 12.8 | |
| Of an eighth, with slow disks | 0 | 20; 65 | 7.6 | |
| Of the whole hub, with slow disks | 0 | 18; 33 | 22.8 | 14.6 |
| Of everything | | | 25.9 | 18.3 |

The edges omit those from one site of 11 detectors, which a neighbor did not use for 9 minutes from the top of an hour, although they were connected. With them, the checker's figure is infinite in most rows.
Its status was not recorded, but a replay of the six sites of that size shows a cause in the benchmark. Each has 7 live detectors, and the feed of a probed site omits 3 of those. The pools of the first hour still have them.
The next hour's pools are formed from the other 4, and in four of the six sites no group has 3 of those, so the site sends zeros from the top of that hour on, as the privacy rules demand. Without the probes, none of the six sent zeros in 3 hours.

- **P4: 366 responses of two small sites had tags over 3 steps behind real time,** just after the power loss of everything. Both sites' clocks were 7 s behind, and they resumed at step 1687 when real time gave 1700.
  Their neighbors had saved step 1677 at most before the loss, so the tagged step 1686 was made after the restart, under 1.3 s before the two responses that the checker printed. The inputs were therefore fresh, and the numbers were low.
  The check assumes that the region clock is never behind real time, which slow clocks break when no site has kept running. An independent tester, a model, confirmed that on real processes: the check's formula flagged 301 to 735 responses in three such restarts and none in two controls, while no step went backward, and no input was older than its tag allows. The check is unchanged.
- **P8:** besides the 49 timeouts, whose cause was not found, 5 of 3,882 cases kept 92 to 94% of their updates. Six sites failed requests outside the windows of the faults, as in run 4.
- **The first failover was worse than in run 4.** For 4 s the hub's median request took 300 to 550 ms, and 0.9% timed out. The successor handed over as `worker_stalled` 8.7 s after its election, at its first step, and the next needed 8.4 s for its own.
  That handover was not examined ([RP25](bugs/bug-rp25-starved-replicas.md)). The run's other trainers needed 4.2 to 7.6 s.
- At 100 ms the hub used 99.9% of its neighbors, and at 300 ms 96.7%. The worst edge had 7.5 and 8.4 batches a minute, against 10.3 and 7.5 in run 4.

#### Where the time went

The figures of run 4 are in parentheses. The processors differ between the runs, so small differences mean nothing.

| | Taken | Limit | How the limit is counted |
|---|---|---|---|
| A request at a small site, p50 | 2.6 ms (2.4) | 2.2 ms | Bare TCP between the same machines. Its p99 was 29 ms, and that of the requests 65, with the failed ones. |
| At the hub, p50 | 3.2 ms (3.8) | 2.7 ms | The same |
| From the loss of a trainer until all neighbors are used | 15 and 37 s (15 and 20) | About 10 s | The lease, and 150 handshakes at the 17 a second that the byte budget allowed |
| From the restart of everything until the hub serves | 18 s (21) | About 8 s | What 90% of the machines needed |

| Phase, in seconds | Half | 90% | Last | Why the last were last |
|---|---|---|---|---|
| First start, until all detectors are forecast | 13 (12) | 23 (23) | 86 (88) | More work: the hub's first replica verifies its store and sends two snapshots. |
| Restart of everything, until serving | 6.1 (5.7) | 8.1 (8.4) | 23 (24) | More work: the hub opens its ports after 6 s, elects a trainer after 5 s more, and then forecasts all blocks. |
| Until joint | 25 (29) | 26 (30) | 27 (31) | They wait for the hub, and then for its handshakes. |

| Machines, under load | Computing | Kernel and tunnel | Disk | Steal | Idle, waiting for requests or the next step |
|---|---|---|---|---|---|
| Hub | 19% | 25% | 1% | 4% | 51% |
| Cities | 13% | 32% | 0% | 6% | 50% |
| Small sites | 13% | 23% | 1% | 5% | 57% |
| Clients | 12% | 33% | 0% | 5% | 50% |

Two things stand in the way. The hub's clients need 62 MB/s, which two of these links hardly carry. And a follower has no engine, so a new trainer first forecasts every block, and connects few neighbors meanwhile.

## C: 400 and 4,000 sites

`07ff624c`, equal sites of 50 detectors, 40 on each machine, at an MTU of 1500. Each machine feeds its own sites and sends them 400 HTTPS requests/s over loopback. The figures are medians over the machines, for 60 s.

| Two cores a machine | 400 sites | 4,000 sites |
|---|---|---|
| CPU per site, millicores | 12.4 | 12.2 |
| Memory per site (PSS), MB | 58.1 | 58.2 |
| Peer traffic per site, bytes/s | 5,492 | 5,612 |
| Written per site, GB a day | 1.75 | 1.77 |
| Updates of a machine's slowest site: median; worst machine | 97.8; 96.6% | 97.9; 75.5% |
| Scheduled gradients applied | 99% | 96% |
| First start until serving: half, 90% and all of the machines, s | 49, 57, 66 | 58, 75, 103 |
| Until joint | 59, 69, 69 | 82, 103, 107 |
| Memory of `cluster up`, MB | 80 | 229 |
| CPU of `cluster up` during the start, core-seconds | 1.9 | 14 |
| Failed or wrong responses | 0 of 278,651 | 0 of 2,786,680 |

**A site's cost is flat.** The supervisor's is not, because it reads the whole manifest and scans every site's directory. That, and the larger chance of a slow machine among 100, lengthens the start. `region create` took 10 s for 400 sites on 2 cores,
and 108 s for a national region of 4,000 on 8.

### What breaks

| 4,000 sites | Failed requests | p99, median machine | Gradients applied | Updates of the slowest site, median machine |
|---|---|---|---|---|
| 40,000 requests/s | 0 | 8.8 ms | 96% | 98% |
| 250,000 requests/s | 0 of 17.5 million | 26 ms | 86% | 96% |
| 1,000,000 requests/s | 1,754 of 70 million | 409 ms | 2% | 5% |
| 40,000 requests/s on one core a machine, at an MTU of 60,000 | 0 | 40 ms | 5% | 13% |

No response was wrong. Training breaks first, as designed, once the cores are full; the load generators and the measuring tools run on the same cores. Gradients fall much faster than updates, since an edge needs both of its ends:
at 250,000 requests/s a few slow machines, down to 9% of their updates, cost all their neighbors' gradients.

**Wrong guess: one core carries 40 sites.** With 400 sites such machines were 76% busy and applied 77% of the gradients. With 4,000 they were full: the supervisor, the tunnel and the tools all cost more, and the last site was joint after 494 s.
That run says nothing about a site's own cost, so it was repeated on two cores.
