# Replicas: the protocol

## Problem

A site was one process. Its clients got nothing for 135 s of a 130 s power loss, a lost disk lost acknowledged
readings, and the busiest site capped 100 machines at 10,000 Zipf requests/s. The starting sketch had an election,
a log for readings, read leases, and a record of each step's activation.

## Where the design left the sketch

| Sketch | Built | Why |
|---|---|---|
| A step is visible once a majority has recorded its activation. | No such record | Read leases end within the leader's lease, and a successor is elected only after that. So none is left at an election, and the successor may serve the newest step in its log at once. This saves a durable write per step. |
| Readings in a log; steps beside it | One log. A step's checkpoint is dropped from its entry once a later step is committed. | With two orders, no replica need have the newest of both, and an election would have to move data. The cost: an import's 1 MB batches can delay a step. |
| Send the data, then switch, so that a dead replica delays only the switch | Revoke, activate, and *resume*: 10 ms after the first answer, the punctual holders get the old step back. | A replica can also die in the middle of a switch. Without the third phase the others would hold requests for its whole lease. |
| Leases of any length | 0.8 s | If the *trainer* dies in the middle of a switch, the followers have stopped and must wait for a successor. That is two-phase commit's blocking case. Letting followers tell each other was worked through, and only moves it to a follower's death. So the lease bounds the gap, and must be under 1 s. |
| An old disk is readmitted by a majority that excludes it. | See below | An old disk does not know that it is old. |

A leader resigns the moment its lease lapses, and a starting replica is silent for one lease. Two leaders then never
overlap, whatever a disk forgot. That made the rest simple: any replica's acknowledgment counts, and only *votes*
need admission.

## Old disks

With three voters, "A restarted and C is down" and "A was rolled back and C, which has the missing entries, is down"
look the same to A and B. Waiting for C is safe, but then two of three replicas could never restart by themselves.
Three layers share the problem:

1. A seal file's change time is stored in the log. No file-level copy keeps it, so `cp -a`, `rsync` and `tar` make
   a replica `SUSPECT`. So does a store that is older than the log's record of it.
2. A suspect or empty replica's vote counts only in a unanimous election. That is safe while a minority is damaged,
   and it also lets a region that was copied as a whole start without a command.
3. Every restarted replica is suspect for 3 s, which covers a rolled-back disk image if the other holder is up.

What remains is an image rollback together with a longer outage of the other holder. The docs state it. The simulator
runs silent rollbacks with an unlimited grace, to check the rule itself.

Founding uses the same rule. The first try on paper made the first replica the sole voter, which then promoted the
others. But an operator who replaces that machine from the original archive would get a second leader. Now the first
election must be unanimous, and any replica with data refuses it.

## What the simulator found

A schedule takes 60 ms. The first 400 passed. The first 10,000 had 25 failures. The 12 that were examined had three causes, whose fixes cleared all:

| Finding | Fix |
|---|---|
| The founding ended once a majority was admitted. If one of those two then lost its disk, the third had never been admitted, and no election could succeed. | It ends when all voters are admitted. |
| Four voters split their votes for ever: each vote is a promise for 0.8 s, and two candidates kept renewing theirs. | After a split vote the backoff doubles. |
| "Serves before admission", while a snapshot was being written | The checker's error |

A later run, after the heartbeat period had changed, found one more in 10,000: a serving gap of 1.34 s. A follower
had every entry but an older commit index, the new leader had dropped that entry, and so it ordered a snapshot, and
said so only with its next heartbeat. An `Append` now names the leader's base, and the order goes out at once.

The final protocol passes 10,000 schedules: 26.5 million events, 249,000 steps, 101,000 faults, 13,000 lost or old
disks and 11,000 group changes. In the 2,000 with one fault in a healthy site, 60% of them at a chosen event of a
switch, the serving gap had a median of 0, a 90th percentile of 0.22 s and a maximum of 0.90 s. The simulator drives
the protocol with a counter as its trainer; the engine and the neighbors' fence are in the other simulator and in
the outside checker.

Eleven broken builds are caught (`tests/replication/test_simulator.py`). Three of them were at first "caught" only by
the liveness failures above, so the test now ignores those. The hardest need 70 to 1,400 schedules, depending on the
version: a vote without admission, no wait after a restart, and an acknowledgment before the write. Removing only the silence after a restart is
not caught, since the grace covers it with three voters; that build removes both.

Real processes were then killed, paused, wiped and rolled back at random for 120 s, with 3 and with 5 replicas, under
posts to random replicas: 118 faults, 23,007 answers in order, 2,367 acknowledged readings in every export.

The outside checker then found two defects that neither had seen:

- With *every* disk failing, the site stopped serving, although a site without replicas goes on. The leader resigned
  for its own disk, and nobody could record a vote. It now resigns only while the others still commit.
- After a failover a follower's status had the inherited step with an earlier step's counters. They now travel together.

## etcd against an embedded election

`experiments/etcd_coordinator.py` is the other design: an etcd member beside each replica, the trainer under an etcd
lease, and each step in a fenced transaction. etcd 3.4 through its JSON gateway, on loopback without TLS, on a busy
machine; the embedded figures are from `benchmarks.replica_costs` in the same hour, with TLS.

| | etcd, default | etcd, 300 ms election timeout | Embedded |
|---|---|---|---|
| From the loss of the trainer's machine to a successor | 2.0-5.3 s (16 runs) | 1.0-2.3 s (8 runs) | 0.8-0.9 s |
| CPU per member, at 2 steps/s | 23-55 ms/s | 50-83 ms/s | 5-6 ms/s, the whole follower |
| Private memory per member | 46-58 MB more | 47-56 MB more | 4 MB more than a site without replicas |
| A read in step order | 2.1-3.4 ms, from the leader | the same | Local |

etcd's leases are whole seconds, and a new etcd leader renews them all, which is the slow half of those runs. It
would still leave us to write the read leases, the readings' log (its values are limited to 1.5 MB and its store to
8 GB) and the snapshots, and the operator a second service. What it would replace is `node.py`, `leader.py`,
`follower.py` and `log.py`. A consensus library for Python was not measured.
