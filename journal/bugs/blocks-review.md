# Review of blocks, edge layouts and a site's own detectors

An independent review of [blocks](../blocks.md). [The pool ledger](../pool-ledger.md) has since replaced `GroupLedger`. All times are from single runs on a shared machine of 32 cores, with the site's processes at normal priority.

## A site without its ledger sent overlapping groups

`GroupLedger` took a missing state to mean that nothing had been sent. So a site that retired one member of a group of four and then lost its state sent the other three for all
past times. The neighbor had the mean of four for those times, and the difference is the retired detector. An upgrade from 0.6.0 with a changed card did the same, and so could a restore of a
backup from before a revision. A plain restart was safe, since the older ledger is then compared with the new groups.

| Remedy | Verdict |
|---|---|
| Withhold the past after every loss or restore | Simplest, but each restore would cost the neighbors up to `history_days` of training on that site, also in a region that has never changed. |
| Keep the ledger beside the settings | A lost disk or an old backup lacks that copy too. |
| Ask the neighbors which digests they have received | It changes the wire, and relies on the party from which the readings are hidden. |
| **Without a ledger, the manifest's groups count as sent. If a revision is newer than the saved step, all groups are withheld up to the start.** | Chosen. The checkpoint has the manifest's revision, and the neighbors' frames show whether the site's own manifest is outdated. |

The revision also counts changes at other sites, so the rule often withholds more than it must.
A detector that was retired and added again within the lost period counts as a late one, if its readings are sent again.

A second review examined four cases that the rule did not cover. All are real, and 0.6.0 had them too, since it had the same pooling and no ledger.

| Case | Result |
|---|---|
| A restored site has an outdated manifest, and all neighbors are silent | Fixed: without an answer, the site assumes a revision. Only `site force-recovery` leads there, and the neighbors then train less on that site for up to `history_days`. |
| The union of the low-count groups changes | Fixed later, as [PV1](bug-pv1-low-count-union-changes.md). |
| A change of `group_size` is lost with the state | Fixed later, as [PV2](bug-pv2-group-size-lost-with-state.md). |
| Members are dead only at some times | A limit of a mean over the live members, stated in docs/privacy.md. |

## What held

- A random sequence of updates, posts, first speeds, origins in both directions, prepared origins, neighbor masks and new models was compared with a model restored from the saved state,
  after each limited refresh: 6 seeds of 70 operations. Every current block was bit-identical, and so were the flags, speeds, typical values and embeddings of each complete forecast.
- Three replicas of 400 detectors served equal forecasts after a post, `site update` at a follower, and a killed trainer. A restored backup gave the same forecast.
- A site of 300 detectors from 0.6.0 kept its step, update count and model id. With `[model] weights` set to the former file, it kept its trained weights too. With the default, which is a new file, it trains again.

## The hub's posts

The national load had been changed so that each post covers one road segment. The original, consecutive ids on many roads, is the default again, and `--road-posts` is the easier form.

| | Detectors | Load average | Updates | Longest time from a post to its forecast | Cores |
|---|---|---|---|---|---|
| Consecutive ids | 2,000 | 90 | 100% | 0.9 s | 0.44 |
| Consecutive ids, right after a first start, before the changes below | 20,000 | 70 | 9% | Over 10 s | 1.03 |
| Consecutive ids, after a restart, with them | 20,000 | 29 | 33% | 5.2 s | 1.15 |
| Road segments | 20,000 | 60 | 100% | 0.44 s | 0.83 |

The two middle rows differ in load too, so they show no gain. At 20,000 detectors, a post of 133 consecutive ids changes an estimated 90 of the 150 blocks. Each costs about 6 ms of screening and 22 ms of
forecasting, which is 2.5 s for a post that comes every 0.6 s, in one interpreter. Recomputing only the changed columns' features would leave the trunk and the members, which mix all columns: 40% of that.
So the target needs blocks in several processes, or blocks that follow the posts. Queued posts are now screened once per block; that was checked by a count, not timed.

## Screening beside a step

After an import, a thread screens each changed block again, for about 3 s each. NumPy releases the GIL in most calls, so the step waited for that thread thousands of times.
A long screening now pauses, for at most 0.5 s at a time, while a step runs (`system/foreground.py`).

| 2,000 detectors, side by side, load average 40 | Before | After |
|---|---|---|
| Updates during the import; a new link after it; a new detector after that | 97; 7; 8% | 97; 97; 100% |
| Longest time from a post to its forecast | 1.9 s | 1.0 s |
| From `site update` to the new detector's forecast, while the import is screened | 109 s | 63 s |

At 20,000 detectors the step thread alone is busy 80% of the time. An earlier form, with half as many pauses of half the length, kept 24 to 58% of the updates there while three threads screened.
The final form was not measured in that state. The screening should move to the builder processes.

## A restart after an import

The maintenance thread screened all pending corrections before it loaded a block that had no usable file. Now it loads first. A hub of 20,000 detectors forecast all of them 35 s after a stop
right after an import, and 63 s after a stop while it rebuilt the imported blocks and a new detector's. The author had measured 110 to 185 s, at another load.

## Open

When the feed starts, all streams that are behind post at once, and 30 to 70 posts at 2,000 detectors got the ingest timeout of 5 s. Their repetitions succeeded. No profile was taken.
The error of cut roads with blocks of 32 was not worked on.
