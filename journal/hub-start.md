# The hub's first start and restart

The hub was the tail of both starts [across machines](time-across-machines.md): 81 s for the first, and 31 s after a kill. The targets were 40 s and 10 s, or a half and a third of 0.7.0's times on the same machine.
**Neither ratio was reached.** The restart took under 10 s in two of five runs, and the first start 43 s at best. Fixes since 0.7.0 had made the screening 1.65 times as costly, and most of this work only takes that back.

`python -m benchmarks.large_site.starts DIRECTORY --cpus LIST --python INTERPRETER` starts the hub with `cluster up` on 8 vCPUs of an AMD EPYC (family 26). It has 150 blocks, the 400-site manifest, and 150 neighbors that do not answer.
There are no requests. **The machine's other 24 vCPUs were busy,** and one block's screening took from 2.1 to 3.9 s with the same code. So only runs in one row are comparable, and those only roughly.

## Where the time goes

These are consecutive runs in a quiet period. Times are seconds from `cluster up`.

| | First start: 0.7.0; a649edff; now | Restart | Restart with 2 hours of feed |
|---|---|---|---|
| `engine started` | 3.9; 3.1; 3.3 | 6.1; 5.5; 5.0 | 5.1; 4.4; 4.7 |
| `site started` | 4.2; 3.3; 3.4 | 7.9; 7.5; 6.6 | 8.2; 8.2; 8.3 |
| Every detector is forecast | 51.6; 64.2; 43.0 | 13.7; 13.2; 9.8 | 13.2; 13.9; 12.2 |
| Computing, core-seconds | 336; 438; 283 | 12; 11; 10 | 11; 11; 13 |
| Kernel | 23; 27; 27 | 4; 6; 6 | 4; 6; 8 |
| Disk (iowait) | 3.6; 0.4; 0.3 | 0.1; 0.2; 0.1 | 0.1; 0.1; 0.2 |
| Idle | 50; 48; 34 | 93; 89; 63 | 90; 94; 77 |
| Limit, s | About 6 | About 4 | About 4 |

The first start's limit is 2 s of launching, and 30 core-seconds: 3.2 TFLOP of the reliability network at 130 GFLOP/s, and one pass over 23 GB at 5 GB/s. The restart's is the launch and 2 s of listening.
Verifying its 13 GB takes 5 core-seconds, which fit into that. The first start is busy, and idles only during the launch and the last adoption. The restart waits for one thread.

| The restart now, sampled on the busy machine | Seconds |
|---|---|
| `cluster up`, the launcher's imports, and two parses of the manifest | 2.0 to 2.7 |
| The blocks, the slots of 150 edges, and the layout | 1.2 |
| The checkpoint and the model, beside the verification | 0.9 |
| Mapping the files, and comparing the newest chunks; with 2 hours of feed | 0.7; 2.5 to 3.5 |
| The digests of 28 days, on four threads | 0.7 |
| The first forecast of 150 blocks: inputs 1.2, road distances 0.7, attention 0.6, typical values 0.4, the rest | 3.3 to 3.9 |

So the manifest and the neighbors cost about 2.5 s: the parses, the slots, the layout and the road distances. With all 150 neighbors running on three of the cores, `site run` served after 12.8 and 15.8 s with 2 hours of feed.
Without them that took 12.7 to 14.5 s at that commit, and the profile was the same.

## All runs

Seconds until every detector is forecast. The new code is that of each row's time, so the first three rows lack some changes.

| Load average | First start: a649edff; new | Restart | With 2 hours of feed |
|---|---|---|---|
| 37 to 46 | 77.1; 45.8 | 12.3; 9.6 | 20.0; 12.4 |
| 76 to 110 | 106.0; 64.2 | 23.3; 14.1 | 23.7; 17.6 |
| 204 to 277 | 102.9; 80.5, with 130 core-seconds of iowait | 23.0; 12.4 | 18.7; 19.0 |
| 48 to 64 | 64.2; 43.0 | 13.2; 9.8 | 13.9; 12.2 |
| 35 to 46, with 0.7.0 in place of a649edff | 51.6; 53.2 | 13.7; 15.4 | 13.2; 16.3 |

In the last row the other work grew between the two runs, and the new code lost. Side by side, which that cannot affect, a block of 133 detectors takes 1.77 CPU seconds at 0.7.0, 2.9 at a649edff, and 1.6 now.
A site of 50 detectors with flows takes 0.73 to 0.80, 1.13 to 1.15, and 0.71 to 0.83 s. Screening one live row costs 1.0 ms there, as at a649edff, within the noise.

## The screening

Its profile had looked flat. Counting calls showed more: **the rules ran 1.9 times over each row,** since they repeat until the set of faulty detectors is stable, and nearly every batch has a fault that begins or ends.

| Change | Gain |
|---|---|
| A further pass reuses each result whose inputs are equal, and measures only the changed rows' levels. Running sums and forward fills are single generated loops, whose output row is the next row's input. So are `where` and the float16 conversions, which NumPy does value by value. | 3.4 to 1.9 s a block. These were made together. In the earlier profile the rules were 46%, the sums and fills 18%, and float16 7%. |
| The reliability network pads one group at a time, in the cache. The builders' heap holds a ring, so a saved block's memory is reused. | 1.94 to 1.73 s, side by side |
| The builders start before the engine. | The engine's start, 1 to 2 s, now overlaps them. Not measured alone. |
| The worker adopts as many blocks at once as there are builders. | Each adoption merges the newest chunks' appendices. That took a quarter of a core. Not measured afterward. |

`experiments/hub_start/screening_digests.py` hashes all rings, checkpoints and flags of random faulty sites, of every target and five intervals, after a bulk screening, live posts, a correction and annotations.
For 200 sites, the digests with these changes equal those of a649edff. That comparison omits the two fixes of the rules that were made meanwhile.

## The restart

| Change | Before | After |
|---|---|---|
| The checkpoints of earlier days are saved as one packed array each, and decoded when a correction needs them. | 2.0 s to unpickle | 0.1 s |
| No full garbage collection during the start | 1.7 s for the slots and 1.0 s for the layout | 0.9 and 0.4 s, in one profile each |
| Road distances: Dijkstra's algorithm for all detectors of a block at once, with equal bits | 1.1 to 1.4 s | 0.6 s |
| The days' digests take one call per block, on four threads that keep their freed memory. A new trainer does the same. | 1.56 s | 0.52 s |
| Blocks are forecast while the recovery listens. They pool nothing, so no embedding precedes the recovery. | Up to 1.4 s idle, once the load was shorter than the listening | None |
| Verification: up to 7 threads with buffers of 14 MB, in which small extents share a read | The engine's start waited 0.7 to 1.8 s, with buffers of 2 MB | 0.2 to 0.9 s |

Every extent is still checked against its own checksum, with `preadv`. No stored format has changed; the history files are keyed by the code, as before.

## What failed

- **Digests on 7 threads, 5 days per call:** 2.1 s, more than one thread needs. The calls were too short for the GIL, and the heap was trimmed and faulted in again between them.
- **Verifying through a mapping,** after `sendfile` has read the file (`experiments/hub_start/verify_by_mapping.patch`), saved under 1 s. A page that fails between the two would raise SIGBUS, so it was rejected.
- **Tuning Dijkstra's algorithm in Python** was slower: 1.7 s against 1.4.
- **Smaller batches for the means** gained nothing. The reliability check was 5% slower with chunks of 8,192 bins than with 16,384 or 40,000.
- **Wrong guess: the verification is the restart.** Its threads mostly waited for the GIL, and the time was spread over a dozen serial parts.

## What stands in the way

- **First start.** The screening is about 80% of it. Of that, the reliability network's loops are 21%, and no other line has over 3%. Half of 0.7.0's time needs fused loops for the rules, or fewer rules on old days, which changes results.
  Each builder also reads the whole store, which is 10%. Longer batches would change the last bits of a float32 total.
- **Restart.** What remains is Python on one thread. A child process could compute it only by sending back some 400 MB of arrays. A cache of the slots, the layout and the distances would save 1.5 s, but only while the manifest is unchanged.
  Saving the days' digests in the history files would save 0.7 s. Neither was built.
