# The small step record

## Problem

A site of 50 detectors wrote 10 to 14 GB a day, and one of 20,000 wrote 323 GB. Each step logged a
[lossless difference](step-log.md) of all weights, about 70 KB. The limit of 2 GB a day allows 11.5 KB per step for everything, so the
record had to fit one or two pages. No lossless coding of Adam's steps can do that. So the record must define the weights, instead of describing them.

## Candidates

Adam moves an iterate that is not saved, like its moments. The weights in use follow it by what the record says, and the gradients are computed at them.
What a record leaves out stays in the difference, and is caught up later.

| Candidate | Bytes for 32,366 weights | A weight lags by |
|---|---|---|
| `float/48`: every 48th weight is set to the iterate | 2,700 | Up to 47 updates |
| `byte/16`: every 16th moves by a signed byte times one scale | 2,030 | Up to 15 |
| `sign/1`: each moves up or down by a scale of its 256 weights | 4,550 | None, but it jitters |

Change of the mean absolute error against exact weights in percent, on the middle span with the `interleaved` sites: overall, and in an outage.
The first two columns are from `experiments/step_record/lockstep.py`, with 3 sites and fixed encoders. The others are from `backtest_candidates.py`, which runs
the backtest of `splitcast evaluate`; PEMS04 has 2 of its 6 sites. All use the model of commit 5d818148 and one seed.

| | PEMS08 | METR-LA | PEMS08, backtest | PEMS04, backtest |
|---|---|---|---|---|
| `float/48` | +0.03, +0.06 | +0.06, +0.13 | | |
| **`byte/16`** | 0.00, -0.01 | +0.01, +0.04 | -0.03, **+0.43** | -0.01, -0.02 |
| `byte/16`, extrapolated by 6 steps | | | +0.03, +0.22 | |
| `sign/1` | -0.01, +0.06 | +0.02, -0.03 | -0.01, +0.26 | |
| Control: exact weights, moved by 1% of a step | | | -0.01, **+0.31** | |

The 0.43% is over the limit of 0.3%, and we first blamed the lag. But the control, which has no lag and no rounding to speak of, loses 0.31%.
So one backtest does not resolve 0.3% in outages: any perturbation leads to another trajectory, and that exact run was a good one.
Against the control, `byte/16` loses 0.13%. A live site should lose less than any of these, because its learning rate is a small fraction of a backtest's.

Three further seeds settle it. They ran the joint backtest on PEMS08's middle span with the `interleaved` sites, at commit 67d8a431 and 20 CPU minutes per run.
The exact variant differs only in `optimizer.py`, where the weights equal the iterate and the average is not rounded.

| Mean absolute error, seeds 1, 2 and 3 | Exact | `byte/16` | Change of the mean |
|---|---|---|---|
| Overall | 13.315, 13.307, 13.316 | 13.317, 13.311, 13.318 | +0.02% |
| Late feed | 13.748, 13.746, 13.744 | 13.755, 13.749, 13.743 | +0.02% |
| Outage | 17.215, 17.208, 17.217 | 17.231, 17.227, 17.241 | +0.11% |

So the loss in outages is real, since every seed has it, but it is about a third of the limit. The extrapolation was not adopted.

`byte/16` was chosen. It alone fits one page together with the step's other records, and it touches only 2,000 values after Adam's pass.
It takes every 16th weight, not a run of them, so that each update changes every tensor. Nothing in it depends on the network's shapes.

## How the record reaches the stores

`add_change` returns an array whose bytes are an `UpdatedBytes`. That subclass of `bytes` carries the update, and the checksum of the version to which it applies.
The checkpoint store, the replica log, the replicas' links and the worker's channel each ask `find_update`, and write the whole array if there is none.
So a restart, a skipped step or a new layout needs no special case. A checkpoint still has each array's checksum, so a wrong replay could not go unnoticed.

| Rejected on paper | Why |
|---|---|
| A second array in the state, with the update | It doubles a large site's 1,400 entries, and a restored state would differ from the saved one. |
| Deriving the update from the two versions | Below a weight's resolution, the rounded difference no longer shows the levels. |
| A log on 512-byte sectors | A disk with sectors of 4 KB could tear the step before. |

The price is that msgspec encodes a `Checkpoint` from the engine only with `enc_hook=bytes`.

## Results

CPU time of the step thread per update, with 8 sites of each version at the same time on a busy machine: 4.42, 4.53 and 4.68 ms before
(3ffc5ab0), and 3.97, 4.06 and 4.37 ms after (980eac39).

`python -m benchmarks.disk_load --sites 8 --disk-sites 1 --flush-ms 0` counts what reaches the block device of one site, with ext4's journal:

| | GB a day |
|---|---|
| Before (5d818148), over 3 minutes | 10.3 |
| After (8fac4022), over 18 minutes | 1.46 |
| After, with blocks and the history file (c8d862e5), over 30 minutes | 1.55 |
| A replica (`-- --replicas 3`) that commits its log to LMDB at every step, over 4 minutes | 7.8 |
| A replica that appends its log's changes to a step log (c24e05a8), over 4 minutes at a load of 35 | 4.6 |
| The same among 4 sites, over 9 minutes from its first minute on, at a load of 70 to 150 | 6.4 |

The log's page is 0.71 GB. A replica misses the limit of 2 GB. Of 288 writes of its log, 279 took one page. These parts remain, by the sizes of their records:

| Part | GB a day | A way to remove it |
|---|---|---|
| Every 10 s, the checkpoint store takes the newest step with its whole weights, 133 KB or more | At least 1.15 | Hand it the updates since its last step, or save only the audit records that often. |
| The log starts a new chain with a whole step of 293 KB every 100 to 200 steps, and live chains move to LMDB | About 0.5 | Longer chains. A start decodes them, and the writer keeps them in memory. |
| Steps that share a commit are logged as one whole step, which is the likely cause of the figure on a busy machine | Not measured | Let an array carry several updates. |

## A large site

`python -m benchmarks.step_store` runs the store alone, with arrays of the sizes of 20,000 detectors and 150 neighbors. It counts the bytes that Linux charges to the process.

| Change | GB a day | Longest load, CPU s |
|---|---|---|
| Updates; the state as a zstd patch of the one before; a log as large as the model | 146 | 0.9 |
| A reader drops the log from the page cache | 18.2 | 0.9 |
| A log of twice the model, and correlations at every 16th change of the serving weights instead of every 4th | 10.9 | 1.8 |

The first row is the [large page](step-log.md#result) again: a read cached the log in large pages, and each step then dirtied a whole one. Everything in the log is written again when it moves to
LMDB, so a longer log costs less, and makes a restart slower. About half of what remains are the updates of 22 blocks per step.

## Slow disks

`python -m benchmarks.disk_load` puts four sites on one ext4 file system, whose device takes 150 ms for a flush and does nothing else meanwhile.

| | Updates kept, % | Fresh inputs, % |
|---|---|---|
| Before (5d818148) | 5.8 to 6.7 | 1 |
| One page per step, in a log that grows by 256 KB at a time | 95 to 100 | 82 |
| Also: the wait is no reason to shed, missed steps share one flush, and inputs are renewed after it | 99 to 100 | 98 |

We expected the shared flush to matter most, but the second row has none. The likely cause of its gain is that a step which extends the file needs a commit of the journal, with a second flush.
The old log grew by every entry of its first round, and was full every 60 steps. The two parts of that row were not measured apart. A thread for the flushes was not needed.
