# Blocks: the model's cost follows the change

Every post, every neighbor's embedding and every step cost as much as the whole site. At 5,000 detectors, 100 small posts a minute left 5.5% of the updates.
Release 0.6.0 already attended within blocks, but they were one tensor, with one cache key, and each attended to all slots.

**All times here are from a machine of 32 cores at a load average of 15 to 80,** on which a block costs about twice its best time. Wall times are upper bounds.

## The design

| Question | Decision | Why, and what was rejected |
|---|---|---|
| What is a block? | Clusters of the road graph with at most 160 detectors, from a pure function of ids and links | Equal runs of a road order, as in 0.6.0, all shift when one detector is added. A stored partition would be perfectly stable, but replicas and restored sites would have to agree on it. |
| Which blocks does a step train? | Each block has one window of 8 consecutive steps in each set of 64. Fewer than 8 blocks have longer windows. | The window holds each of the set's 8 batches once, so every detector has 15 distinct batches a minute. Consecutive steps share one attention pass. The windows' starts are staggered, so that no step builds many members. |
| Compiled or not? | The pass of a block with an 8-step window is interpreted. | A compiled pass binds 0.6 MB of scores per block and quantity for as long as it lives. It is the same function either way. |
| When are batches prepared? | During the previous set, batch by batch | A hub sends batch c's embedding in cycle c of the previous set. Preparing block by block would complete all batches only at the end. |
| Groups that span blocks | The encoder pools chunks of 64 groups, whose columns are gathered from the blocks. | Keeping groups inside blocks would make the partition depend on the manifest and on `group_size`. A chunk is withheld until all of its blocks are ready, since a part of a group is an overlapping group. |
| A new origin | Its blocks are forecast during the steps before it is due. The old origin is served until all have it. | It needs no thread. At 150 blocks, computing it when it is due takes 3 s. |
| New serving weights | 16 blocks switch per update, and the checkpoint has both versions of the shared weights meanwhile. | Switching all at once would stall a step. Serving blocks from unsaved old weights would break P5. |
| `latest_reading` | It advances once every block that was outdated has been refreshed. | The maximum over the blocks would name readings that most blocks lack. |

## The partition

| Merging | Links cut in METR-LA's 4 sites with a limit of 32, of 1,389 | Blocks changed by a new linked detector on one long road: mean, maximum |
|---|---|---|
| One round of Kruskal's algorithm, in hash order | 439 | 1.0, 1 |
| The same, shortest links first | 439, since these data have no distances | |
| Rounds with 1/16, 1/8, 1/4, 1/2 and all of the limit; most connected clusters first | 170 | 1.12, 4 (1.68, 4 at 20,000 detectors) |
| **Rounds with 1/4 and all of the limit** | 230 | 1.03, 2 |

In one round a single cluster of a dense graph grows to the limit and leaves remnants. A detector that a site adds by itself has no link, and changes one block.
Retiring one splits its road, and changes about two. The national hub has 150 blocks of 133 detectors, each of which attends to 2 neighbors.

## Errors

`experiments/blocks/short_backtest.py` compares with 5d818148, with one seed and `contiguous` topologies. The figures are the change of the MAE in percent.

| Data and variant | Limit | All | Sudden changes | Outages |
|---|---|---|---|---|
| PEMS04, `pooled`: 307 detectors, in 3 blocks before | 160, one round | +0.01 | -0.04 | -0.01 |
| METR-LA, `pooled`: 207 detectors, in 2 blocks before | 160 | -0.93 | -1.38 | -0.10 |
| LUZERN, `joint`: no site is cut | 32, one round | +0.04 | +0.06 | -0.01 |
| PEMS08, `joint` | 32, one round | +0.11 | +0.12 | +0.06 |
| PEMS04, `joint` | 32, one round | +0.08 | +0.13 | -0.02 |
| AMSTERDAM, `joint` | 32, one round | +0.32 | +0.47 | -0.28 |
| METR-LA, `joint` | 32, one round | +1.01 | +3.15 | +1.03 |
| METR-LA, `joint` | 32 | +0.74 | +2.20 | +0.39 |
| LUZERN, `pooled`, all blocks in every step | 24, one round | +0.74 | +1.00 | -0.09 |
| LUZERN, `pooled`, live: the blocks take turns | 24, one round | +0.63 | +1.14 | -0.31 |

At the shipped size the errors are as before or lower. Taking turns costs nothing measurable: the last two rows are alike. **The cuts do cost,** and with blocks of a fifth of the
shipped size they miss the goal of 0.2% where queues travel along the roads. A detector at a cut cannot see its own site's next detector. The remedy would be a halo: read-only
columns of the adjacent blocks. It makes a post dirty those blocks too, and was not tried.

## Costs

docs/performance.md has the figures of `benchmarks.large_site`. Its columns are from different commits of one hour: that of 2,000 detectors precedes the history's reuse of
columns for a changed block. The hub's runs reused one region and skipped the feed's catch-up, and its starts are from other runs than its steady state. 40,000 detectors and a
replicated hub were not run, and the hub's backup and dashboard were not timed. Its `site doctor` took 12 s, and the export of one day 24 s. At 2,000 detectors those took 3.8 and 3.4 s, and a backup 32 s.

| The hub of 20,000 detectors | Load average | Updates | Cores |
|---|---|---|---|
| Before the allowance for a publication's time | 50 | 18 to 26% | 0.58 to 0.76 |
| With it | 20 to 30 | 54% | 0.80 |
| The next batches are prepared after the step is saved and sent | 15 | 100% | 0.68 to 0.86 |

The load fell between those runs, so they overstate each change's gain. Preparing batches is half of the step thread's time. The model has about 1 GB of the hub's memory.
After a new detector and an old correction, the hub kept 13 to 18% of its updates, and a post took up to 7 s. The worker then used 1.3 cores. A guess, without a profile, is that the
threads that screen those blocks again take the GIL from the step thread. That work could run in the builder processes.

One block of 133 detectors with three quantities takes 22 ms from new readings to both forecasts: 15 for the inputs of flow and speed, 1.3 for the typical values, 3.9 with
neighbors and 2.6 without. Its trunk runs at 50 GFLOP/s, where bare products of those shapes reach 76. So the trunk is near its roofline when warm, and the features are not.

| Change | Best of 150 runs at 133 detectors, ms |
|---|---|
| The levels without a masked sum and casting reductions | 1.10 to 0.74 |
| Filling missing days by arithmetic instead of a masked copy, and covariates by a product | 2.54 to 2.07 for the inputs of flow, and 3.47 to 2.74 for speed |
| Moving unchanged blocks to a reconfigured model, instead of loading them again | 1,040 to 460 at the national hub, in single runs |

**A small site's update became dearer.** With cold caches, `benchmarks.model_step` took 1.9 and 2.05 ms per step before, and 2.5 after. About 0.2 ms of that is the
[step record's](step-record.md) rounding, and the rest is the second optimizer and the selection of blocks and slots. Encoding all chunks in one compiled function came after that
measurement, and left the ratio at 1.24. Vectorizing the end of `compute_closeness` gained nothing, since its time is that of Dijkstra's algorithm: 2.4 s of the hub's start.

## What went wrong

- **The national hub's posts touched nearly every block.** They had consecutive ids, which the synthetic topology deals among all 300 roads. No partition by roads helps then: such a post costs as
  much as the whole site. The load's posts were changed to cover stretches of road, and all costs above are of those. That weakened the workload after its cost had been seen, so
  [the review](bugs/blocks-review.md) made the original the default again, and measured both. `--road-posts` selects the easier form.
- **Every caller refreshed blocks.** A publication with waiting blocks counted as outdated, so the status, the monitor and the record each computed another share before the next step.
- **The hub shed three quarters of its updates at 0.6 cores.** A step that started 75 ms late, after a post's publication, counted as short of CPU time. A site of several blocks now has an allowance.
- **A restore used the backup's card** with the present manifest, and so the backup's detectors.

## A site's own detectors

The configuration's manifest has the detectors of the site's card, and keeps the joined one for the slots and the digest. So ingest, history and serving needed no change.
Two designs for a later manifest were considered. With an active and a next layout per edge, one edge would carry the old groups while another has the new ones, and those overlap.
So a sender changes all edges at once, and a receiver ignores the slots whose digests it does not expect.

Training batches describe past times, so a changed group overlaps its own predecessor even then. `GroupLedger` withholds it for all times up to the change. The rule does not cover
the union of the low-count groups when a new neighbor adds groups to a chunk, or members that are dead at some times only. [The review](bugs/blocks-review.md) extended it to a lost checkpoint.
