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

## Version 2: appended entries with deltas
A step without an update must write little, but a cumulative slot always held the weights. Entries are now appended, each on new pages,
and hold only what their step changed. Such a step writes one page. The file grows to 4 MB by its first entries, because filling it at
once would make 400 new sites write 1.6 GB together.

The target was half of the disk writes with bit-identical weights. Between two updates of a new site, the 32,366 bit patterns differ by 11.8
bits on average, and the second difference by 9.7. Sizes in KB of 129, and times in µs with all caches evicted:

| Coding | KB | µs |
|---|---|---|
| First difference: 16 bits, and a bitmap of exceptions | 79 | not comparable |
| First difference, by byte, zstd | 64 | not comparable |
| **Second difference, by byte, zstd** | 52 | 375 |
| The same, with a bitmap for the upper two bytes | 56 | 380 |
| Second difference: 12 bits and exceptions, without zstd | 60 | 310 |

We expected the entropy coder to dominate the time, but cold NumPy calls do, so the smallest was taken. A live site writes 70 to 75 KB per
step instead of 153, for 0.3 to 0.4 ms of CPU time, and a restart decodes up to 80 deltas. Quantizing the update itself to 8 bits would need
33 KB and less time. It changes the training, and was not tried.
