# One flush per saved step

## Problem
The target is 2.5 ms of CPU per saved update, and the save took 0.9-1.1 ms of it on a busy machine.
[checkpoint-size.md](checkpoint-size.md) and [step-overhead.md](step-overhead.md) had rejected a log at 4% of a
5 ms step, because recovery, backup and `audit` would all have to read a second format.

## Where it goes
`experiments/commit_cost.py`, cold caches, 120 KB changing per step, ms of CPU: the store 0.89, a bare LMDB
commit 0.51, one write and flush 0.28, with `O_DIRECT` 0.27. With 40 KB each was at most 0.05 less. Added one
at a time to the bare commit: the audit record 0.09, comparing the arrays 0.08, the state record 0.06-0.09,
the check that the file is still linked 0.06, the marker 0.04, the reader check 0.01. Each buys a
guarantee, so trimming inside LMDB could gain about 0.1 ms.

LMDB without its first flush was rejected on paper: a meta page could then be durable before its pages,
and a reused page is structurally valid.

## Design
The log holds the same key-value records as LMDB, as an overlay, so each reader needs one lookup more
and no second decoder. A slot is cumulative, so only the newest is read. Every 32nd step, an oversized
state, the first save of a process and the save after a failure go to LMDB, with a new random base id
that invalidates both slots. A backup folds the log into its copy, so its format is unchanged.

## Result
24 sites, half of them with each variant at the same time on the same 16 busy CPUs
(`experiments/step_log/sitecustomize.py`). Means of 64 steps, one row per run, log against LMDB:

| Save, CPU ms | Step, CPU ms | Save, wall ms | KB written per step |
|---|---|---|---|
| 0.61, 0.92 | 4.26, 4.57 | 4.6, 7.9 | 513, 162 |
| 0.67, 1.01 | 4.89, 5.21 | 4.0, 6.4 | 516, 170 |
| 0.70, 1.08 | 4.92, 5.24 | 4.5, 7.8 | 109, 164 |

The first two rows show a surprise: the file was created by one write, Linux cached it as one large
folio, and each step dirtied all of it. Dropping the cache when the file is opened gave the third row.

With the pretrained model, whose changing weights are larger, three more runs:

| Save, CPU ms | Step, CPU ms | Save, wall ms | KB written per step |
|---|---|---|---|
| 0.64, 0.99 | 5.29, 5.70 | 4.4, 6.8 | 139, 245 |
| 0.68, 1.04 | 5.33, 5.84 | 4.7, 7.5 | 145, 280 |
| 0.68, 1.02 | 5.21, 5.48 | 4.0, 7.2 | 149, 317 |
