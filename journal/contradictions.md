# Contradictions between the documents of 0.7.0

Three readers, models that wrote none of the code, listed 35 contradictions between the documents of 0.7.0. Each is settled in favor of the stronger promise, unless that is impossible.
"Text" means that the behavior was right and a page was not. "Open" means that the stronger promise stands, and that its breach is a [known issue](../docs/known-issues.md).

## The core

| Subject | Outcome |
|---|---|
| Runs in which eight cores held the service level | **Unsettled.** The README counts six runs of 0.7.0, and the page shows three of them. Both need the release's measurement. |
| The first start of a hub | Text: 43 to 81 s now, on 8 cores. The table of large sites still has the 195 s of 0.7.0, on 4. |
| The time of a failover | The promise is 1 s. Open: LD1, RP25, RP40 and OV6. |
| P8 under a national load | P8 stands. Open: SV23 and RP25. |
| Batches on a hub's worst edge | The rate of 15 stands. Open for slow steps: KJ71. |
| "Always fresh", and the limit of 157 neighbors | Text. Freshness at a long round trip is impossible under P4, since the receiver can bound an input's age only by the round trip. |
| What closes a connection | Text: docs/edges.md was right. |
| A reading reaches the forecasts within 1 s, 2 s or half a minute | The promise is 1 s, and 2 s for a burst at a large site. Open: LD1 and WK21. |
| `partial`, or no neighbors, once an input expires | Text: local-only until the next forecast is ready, and then `partial`. |
| Clients cannot delay a replica's leases | Fixed for floods and saturated uplinks (OV6). Open for a starved machine: RP25. |
| Forecasts never give way | Text: requests beyond the capacity do. A replica without a lease must answer 503, or P5 and revocations would not hold. |

## Readings and the API

| Subject | Outcome |
|---|---|
| A write token's reply and a known key | Text. A 409 is what tells a client that its rows were not stored. It concerns the post of that key, not the stored value. |
| Formats of a source | Text: those of a post. |
| Which posts HAProxy repeats | Text: its table was right. It cannot repeat a body that exceeds its buffer. |
| Error codes in an export | Text: all four are escaped. |
| A value that a source revises to invalid | "A missing value never erases" holds for sources too. |
| A feed's timeout | Text: 60 s for a post over 1 MiB. |
| 1 s, against LS1 | Fixed (WK18). Open during a backfill: WK21. |
| Size limits of a pulled document | Text: `--max-megabytes`. |
| Undoing a feed's wrong values | Text: added readings need `site delete`. |
| Whether a restore refills deleted readings | It does not (DR10). Text. |

## Operations and the model

| Subject | Outcome |
|---|---|
| "A masked reading is never accepted" | Text: that holds for faults such as `stuck` and `implausible` (VA1, VA2, VA4). A doubt ends after a day, with its flag. |
| Every rollback is reported | Two of the three exceptions are fixed. Open: ST22. |
| The way back to an earlier release | Text: the changelog names only the backup, and docs/operations.md has the steps. |
| A restore never changes a stored value | Fixed for newer corrections (DR3). Text for the rest: in a damaged period, the backup replaces only a value that was written before it. |
| The store keeps every reading as sent | Text: screening changes nothing in the store. A speed at a flow of 0 is no reading. |
| Editable files of a replica | Text: only `listen.toml`. |
| Exact forecasts within 13 s | Estimates now have the flag `provisional` (WK11). |
| An annotation applies within 2 s | Fixed beside other screening (WK4). Open in a failover: LD1. |
| `warming_up` | Text: it has both meanings. |
| A site in an outage follows its neighbors | Open: FC26. |
| A wrong unit is masked | Fixed for one detector in vehicles per hour. See VA14 for the rest. |
| A corrupt `state/` | Text: a store ends the site, and a history file or the archive is replaced. |
| The exit status of `site doctor` | Text: `info` gives 0. |
| The brief's fallback to local-only | Both hold: a stale input is never used, and without any fresh one the forecast is local-only. `fallback = "strict"` gives the other reading. |
