# The pool ledger: one set of detectors per time

## Problem
A time is sent live, and again in training batches. If two versions pool different, overlapping sets, their difference describes a few detectors.
`GroupLedger` recorded the manifest's groups, but the sent set also depended on the mean counts ([PV1](bugs/bug-pv1-low-count-union-changes.md)), on settings
([PV2](bugs/bug-pv2-group-size-lost-with-state.md)) and on which readings had arrived. [Merging groups with dead members](slots-with-dead-detectors.md) would have added a fourth cause.

## Design
The ledger records the result instead of its causes: for each detector and quantity, a step function from time to the label of its pool. A label has the pool's size and a digest
of its members. A row sends a pool only if as many detectors with that label are present as the label says. So a retired, deleted or late member, or one in another chunk, withholds the pool, without a rule for each.

| Choice | Alternatives, none of which was built |
|---|---|
| Labels | One bit per detector and hour is smaller, but the pools would then depend on the groups, the settings and the release's algorithm, as before. |
| Only changes are stored, in one array per chunk | A table by hour would have about 22 MB per quantity at a hub with 150 neighbors. One array per day would add 28 arrays to every step of a small site. |
| A span is recorded when it is first needed, from that row's inputs | Deciding an hour ahead needs a second definition of a working detector, and cannot cover an import. |
| A live span is an hour | An open-ended span needs the newest sent time, which changes every minute. With closed spans, a clock that goes back is harmless. |
| An imported time gets the pools of its day | Hours would be decided in random order, and fragment the record into up to 672 entries per detector. A pool whose member fails on that day is withheld for the rest of it. |
| A loss sets one time, up to which nothing new is recorded | The earlier guess from the manifest's revision spared the neighbors' training in a region without changes. It is wrong now that pools depend on readings. |

## Cases that needed care
- **A step without an update saved no model state.** It now does if the ledger has changed.
- **A failed commit reloads the weights, but not the ledger.** Cached batches and embeddings already have the new pools, and the next step sends them.
- **A restore keeps the backup's pools,** since every later state extended them. The exception is the unsent end of the newest span: a site that was started from another backup may have recorded other pools there.
- **A time without readings** gets the previous hour's pools, or else pools of the detectors with a profile. Without that, a site whose feed is down sent no expectations.
- **A renamed detector** has no entries under its new id. While the ledger has a detector that is in no chunk, a new one is blocked up to that one's last entry.
- **A clock that is a year ahead** at a lost site's start withholds everything for a year, which the site reports. Suspending the limit [leaked](bugs/bug-pv3-slow-clock-gives-second-pool.md), and [so did](bugs/bug-pv6-slow-clock-shortens-withheld-past.md) bounding it by the neighbors' clocks.

## Checks
`tests/engine/test_pool_invariant.py` drives the engine through late readings, failures, backfills, corrections, failed commits, restarts, restores, losses, upgrades and changes of the
manifest, card and settings. It counts every set that was computed before a saved step as sent.
It fails for each of four planted defects: a failed commit that reloads the ledger, a step without an update that does not save it, a restore that withholds nothing, and a pool that is sent without a member.
The simulator checks that every step saves the current ledger. On 3 real replicas, none of the 223,848 labels (per detector, quantity and 5 minutes) of a killed trainer differed at its successor.

## Open
- [sent-readings.md](sent-readings.md) has since ended the second value after a correction or a mask, and [MB3](bugs/bug-mb3-replaced-site-sends-second-pool.md) the need for a neighbor's answer at the start.
- After the upgrade, the neighbors' correlations are measured on few rows. [The review](bugs/pools-review.md#the-cost-of-a-withheld-past) has the cost in error.
