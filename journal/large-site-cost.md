# What a large site costs without requests

The goal was 0.75 times the cores of 0.7.0. **It was missed: a hub of 8,000 detectors takes 0.84 to 0.88 times as much, and a city 0.86 to 0.96.** A hub of 20,000 was not run beside 0.7.0.

## Method
All figures are from 3 vCPUs of a busy AMD EPYC VM, whose speed varied by a factor of 1.5 within minutes. So only sites that ran at the same time are comparable.
[experiments/large_site_cost](experiments/large_site_cost) has the scripts:

- `rig.py` runs one large site with real neighbors of 10 detectors, their feeds and the old corrections. Its history files were on tmpfs.
- `replay.py` runs 12 blocks in simulated time, and prints digests of all published bytes, live and training embeddings, gradients and weights. **Every change below left them equal.**
- `events.py` adds and retires a detector beside probes, and prints the rows of the service level.

## Where the time goes
This is the hub of 20,000 detectors and 150 neighbors, in ms per second, from py-spy's samples. They include waits for the GIL and for a core, so their sum exceeds the CPU time.
The windows were 25 minutes apart. The live screening took half as long again in the second, so **the table shows shares, and no gain can be read from its sums.**

| Thread | Work | a649edff | With the changes up to 08039076 |
|---|---|---|---|
| Step | Batches: reading the windows | 70 | 21 |
| | Batches: features, and copying them | 94 | 65 |
| | Batches: the trunk | On its own thread | 64 |
| | Batches: the rest | 66 | 32 |
| | Exact passes of blocks, also for the next origin | 89 | 100 |
| | Screening deferred readings | 34 | 50 |
| | The column pass | 78 | About 40 |
| | Pooling the live embeddings, with the digests of the sent readings | 49 | 23 |
| | Training | 76 | 83 |
| | Publishing: the fallback, the encoding and the status | 85 | 56 |
| | The members, frames, the commit and the rest | 184 | 195 |
| `trunk` | The trunk of the batches | 76 | Removed |
| `screening` | The old correction | 134 | 77 |
| `call` | Posts | 70 | 70 |
| Others | Monitors and the archive | 26 | 39 |
| **CPU time of the site, cores** | | **0.94** | **0.72** |

With warm caches, the compiled arithmetic of that hub takes about 0.11 cores: 0.92 ms for the trunk of a batch, at 155 GFLOP/s, 0.17 for a row's features, 0.31 for a batch's training and 0.25 for both members.
In the running hub the same calls took two to three times as long. By `perf`, the interpreter had 34% of the cycles, the compiled loops 24%, libc 17%, NumPy 16% and the kernel 6%.

## What the fixes after 0.7.0 had cost
A city of a649edff took 1.04 and 1.08 times the cores of 0.7.0. At the hub, the digests of the sent readings took 36 ms a second, because each new version of a block digested today again for all blocks of its chunks.
The test of a chunk's live versions for exposure took another 5 to 19. The screening file was written once in 26 minutes, which had 22 corrections.
A `closed` array that appears or disappears still changes every block's encoding. It needs the site's first closure to begin or its last one to end, and was left.

## Changes
The commits that are compared also have the other speed work of the day, such as the cheaper bulk screening. The gains are those of the lines concerned in the hub's profiles, in ms per second. The changes were not timed singly on whole sites.

| Change | Before; after |
|---|---|
| `History.has_changed_before` lets the digests skip the versions of live readings. | 36; under 4 |
| One generated loop gathers the rows of a ring, with prefetching, and converts them straight into the padded array. NumPy converts float16 one value at a time. All blocks share a window's times. | 70; 21, in batches |
| The features of the earlier days stay padded, and a row with hidden detectors overwrites them in place. | 50; 21, for the copies in batches |
| The trunk runs on the step thread. Each handover had made that thread wait for the GIL. | 97 and 15; 64 |
| The column pass keeps a block's recent readings by detector, once per version. It had read each column from 8 places. | 60; 26 |
| Joined forecasts are patched by block, and corrections by row. The encoder keeps each block's arrays and flags. | 55; about 38 |
| A large site's status follows its readings once a second. | 26; 8 |
| A step's 6 deferred blocks are screened and published together, and not in two halves. That also saves each server 2 renderings a second. | Not measured by itself |
| A chunk's live versions are tested together. | The hub of 8,000 went from 0.88 to 0.85 times 0.7.0, but its worker was restarted too. |

## Side by side

| Cores of the site, in windows of 60 to 120 s | 0.7.0 | Now | Ratio |
|---|---|---|---|
| 8,000 detectors, 60 neighbors, 100 posts and a correction a minute; 01c8c22b | 0.531, 0.552 | 0.469, 0.486 | 0.88, 0.88 |
| The same, with the last change | 0.363, 0.374 | 0.308, 0.315 | 0.85, 0.84 |
| 2,000 detectors, 25 neighbors, one post a minute; 08039076 | 0.049, 0.050 | 0.047, 0.046 | 0.96, 0.92 |
| The same; 01c8c22b | 0.058, 0.064 | 0.050, 0.056 | 0.86, 0.88 |
| The same, with the last change | 0.0475, 0.0479 | 0.0425, 0.0425 | 0.89, 0.89 |

## The service level
`events.py` ran for 120 s each time, without other requests. The hub of 20,000 shared 3 saturated cores with its neighbors.

| | Limit | 20,000 detectors | 8,000 |
|---|---|---|---|
| Updates, % | 95 | 100 | 100 |
| Neighbors used, % | 90 | 98.9 | 100 |
| Batches a minute: worst detector; worst edge at the hub; from it, of every fifth edge | 12 | 15; 15; 13.1 | 15; 15; 15 |
| Slowest probe, s | 2 | 1.5 | 0.4 |
| Adding; retiring a detector, s | 10 | 5.7; 9.2 | 3.2; 5.5 |

A further addition at 20,000 detectors took **11.7 s,** beside a profiler. In an earlier window that hub made **94%** of its updates: it stalled four times for 1 to 3 s within 10 s, and the cause was not found.
A city's 6 missed hours were not run. The row that 0.7.0 missed on idle cores is [BT1](bugs/bug-bt1-changed-partition-skips-batches.md).

## Rejected, and wrong guesses
- **A cache of NumPy's allocations.** `_int_malloc` had 10% of the large hub's cycles, three quarters of them in walks over the lists of large free chunks, which had up to 233 sizes each.
  `array_cache.c` keeps 4 free arrays per size class. At 8,000 detectors, where that function had 4%, the ratio to 0.7.0 was 0.843 with it and 0.845 without. It was not tried at 20,000.
- **Preparing a city's batches in groups of 8 tasks,** for warm caches: `grouped_tasks.patch`. The city took 0.051 and 0.052 cores with it, and 0.050 and 0.056 without.
- **Fusing the compiled loops.** The products are 85% of the trunk's time, and the large ones reach 190 GFLOP/s. Not built.
- **A slower round of exact passes at sites under 150 blocks.** It runs at 12 blocks a second at any size, and is over half of the step thread at 8,000 detectors. But that would cost accuracy.

## What stands in the way
- The exact passes are a fixed rate of flat work: screening, levels, windows, features, the trunk and four members, of which no part has over a fifth.
- The old correction screens 20 days of a block beside the step thread, for 2 to 3 CPU seconds. A child process would not share the GIL, and was not tried.
- A city's step finds cold caches twice a second. Its compiled calls are a third of its time.
- A change of detectors at 20,000 takes 1.5 s for the command, 1.5 to 5 s to derive and screen the block, and 0.6 CPU seconds on the step thread, in which the hub's inputs expire.
  Of the second part, 0.7 s merge the appendices of the newest chunks for all detectors.
