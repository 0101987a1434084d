# Known wrong answers before 0.5.0

| Problem | Chosen | Considered, and not built |
|---|---|---|
| A large post that had timed out overwrote a later correction, and a small one likewise a large correction. Each queue held back only its own jobs. | The two queues are linked. The price: live posts wait, and may get 503, until the expired post ends. | A deadline in the worker alone: an operation that has passed the check can still commit late. |
| Percentages under 1 were stored as fractions. | The time per vehicle that a fraction would mean, and then the speed. Without a decisive speed the input is undecided; without flows nothing can be checked. | Remembering earlier requests, which is what misread periods. Requiring the option, which stops every feed of fractions. |
| `region create --topology` assumed UTC. | It is refused, as in `region init`. | The machine's zone, which need not be the roads'. |
| Merged readings were imports, and never expired. | They keep the chunk's `imported` flag. | |
| Changes of members were lost silently in a rollback. | The discarded log's group is stored with its readings, and compared at the merge. | Reading the log's entries, which may be compacted. |
| One flipped bit in the archive's version gave 507. | Versions differ in 3 bits, so one is corrected. | Setting the archive aside, which loses intact records. |
| A dashboard opened during a worker's stall had no detector list. | It derives one from the forecast, in UTC and the API's unit. | Serving the list from the server: its flags need the history. |

An `unblock` that a rollback removed is not repeated, and that is right: it grants access. It is kept in `site.toml.rejected`.

## Screening

LUZERN's 181 days were fed day by day to the four contiguous sites, and the causes counted.

- The only site-wide mask was on the afternoon of 12 February, when the median detector of one site read under 4% and others still
  counted traffic. A dead feed now needs 80% of the detectors under 4%. That site's `wrong_scale` share fell from 0.032% to 0.014%,
  so three of the seven intervals are still masked.
- No site-wide drop at night was masked. About ten were shifts: followed while they lasted, and not learned from. A drop to 40% at
  02:30 still passes as counting noise ([disruptions.md](disruptions.md)); the thresholds were not changed.
- No jam was a shift of speed at AMSTERDAM's four sites, or at the first 14 detectors of each METR-LA site (20,000 rows). A constructed jam
  at 13 of 15 detectors is served within 10% at all 15, so the rule stays.

## The broken build `minority-acknowledgment`

It passed "each acknowledged reading is exported" with 0 violations in 403, because each isolated trainer merged its readings when it
returned. The check of acknowledgments examined 0 writes, since it covered only the loss of a majority. It now also covers every write
to an isolated replica, with no allowance for the lease: 3 violations for the broken build, and 0 of 18 for the product. The check
of the export is unchanged.
