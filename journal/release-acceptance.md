# Acceptance of 0.4.0

A black-box check on live local clusters with default settings, by someone who had written none of
the code: the upgrade from 0.3.0, and every known fault of 0.3.0 (rows A1 to D10), each with
variants that its fix was not written for. Traffic is Poisson around a daily curve unless a data
set is named. Most sites ran with `--replay`, so that a week passes in seconds. Single runs.

## Upgrade

`python -m verification.upgrade OLD_CHECKOUT`: 168 checks pass in about 5 minutes. It upgrades three
independent sites (one after SIGKILL) and three HTTPS sites under the old supervisor, beside a feed
and a client. No reading was lost, no step went backward, and every JSON field and metric name
remains. A site was without a forecast for 1.8 to 4.1 s. On a mixed edge the new site says
`version_mismatch` and the old one `manifest_mismatch`. Old backups restore in place and into a new
directory. A comparison of both click command trees found no removed command or option.

## Defects found

| Defect | Evidence | Fix |
|---|---|---|
| Running errors disclose readings to a read token | With one detector, the change of the total is the distance of one label from a known forecast | Absent under 100 labels; rounded so that the total resolves no better than one mean error |
| `typical` discloses readings | With one day of history it is a 1-2-3-2-1 filter of integers: 40 of 40 counts recovered from 4 known ones | Rounded to whole vehicles per bin, which breaks the exact recursion |
| A dry run confirms guessed readings to a write token | `overwritten` was 0 only for the stored value | A dry run counts equal values too |
| Large POSTs | Peak private memory 113 to 116 MiB for 8 MB of XML; 148 for a form, which `email` copies several times | Bodies over 1 MiB are spooled; the `multipart` package streams forms. 70 to 91 MiB (`benchmarks.large_requests`) |
| Undeclared parts (B2) | The first part was stored as the whole | Below |
| Multiples of a unit (B4) | `Flow (1000 veh/h)` was stored as veh/h, and per mille unconverted | Refused |
| Edited manifest (B7) | Only `interval_s` was rejected; `unit = "mph"` relabeled stored km/h | The rule of `site join` applies to a running site |
| `wrong_scale` from Poisson noise | 12 detectors at 0.5 to 2 vehicles a minute | In screening |
| Neighbors at a wrong scale (A8) | Below | `model/disagreement.py` |

Giving running errors only to the operator token was rejected: the documented Prometheus setup
uses a read token, and an alert needs them.

### Undeclared parts

One request cannot tell a first part from a whole reading. Considered:

- Sum whatever tiles an interval, in the store. One stray row at :30 would double a whole reading.
- Refuse the feed once it is proven finer. Safe, but the first readings stay wrong and the site
  has no feed until someone acts.
- Chosen: keep each detector's last 8 rows in memory. Four evenly spaced ones prove the period,
  and the earlier rows are stored again as parts, which repairs the first readings. After a
  restart the proof and the repair repeat.

The first version was wrong in three ways that its own test missed and variants found: detector
indexes differed between requests, so a part could go to another detector; a second feed or a late
row evicted the evidence; and a late retry of a first part replaced the sum. Checked now: reverse
order, veh/h, end times, a request per detector, gaps, an outage, jitter and three replicas.
Limits: fewer than four rows prove nothing; each replica has its own evidence; and a whole reading
that such a feed sends next to or before its parts is taken as a part.

### A neighbor's wrong feed

`journal/experiments/wrong_neighbor_feed.py`: one site's MAE at the fourth wrong interval, over 20
onsets. Factors such as 60 are masked at the neighbor and have no effect. Shuffled or random
readings cost 1%. The interim weights lost 7% to a factor of 2 in a shorter trial, and the final ones 84%, so
this check must be repeated after any pretraining.

| Neighbors' feeds | PEMS08, no guard | Output-side guard | Shipped guard | LUZERN | PEMS04 contiguous, two runs |
|---|---|---|---|---|---|
| Blocked (fallback) | 14.06 | | 14.01 | 8.65 | 11.61, 11.61 |
| Clean | 14.08 | 14.10 | 14.05 | 8.68 | 11.65, 11.65 |
| One x2 | 14.51 | 14.32 | 14.05 | 8.71 | 11.64, 11.65 |
| All x2 | 25.93 | 14.12 | 14.02 | 8.62 | 11.60, 11.60 |
| All x1.5 | | 14.11 | 14.02 | 8.60 | 12.10, 11.60 |
| All x1.25 | | | 14.03 | | 12.63 |
| All x0.5 | | 14.08 | 14.02 | 8.63 | 11.59, 11.59 |

The first two columns used 28 days of history, the others all earlier days. The output-side guard
(`output_side_neighbor_guard.patch`) shrinks the joint forecast toward the fallback when most
detectors move. It needs a second forward pass, cannot single out one neighbor, and was not
backtested. An error near the shipped guard's limit, at all neighbors, still costs up to 9%.

## Other figures

| Row | Result |
|---|---|
| A1 to A4, A7 | Forecasts within 4% of the truth during and after the fault, also for speed, occupancy, 900 s and a restart; within 11% for a dead detector of 1 to 2 vehicles a minute. 255 at a two-detector site whose true count is 145 passes for at least 10 minutes. |
| A5 | 0 at all horizons and `closed` after 15 minutes; for occupancy after 30 |
| A6 | True 0.40 of usual: 0.46 / 0.57 / 0.66 after 30 minutes, 0.41 / 0.43 / 0.45 after 2 hours |
| A10 | AMSTERDAM: 3,744 labels, all with `typical` and a forecast |
| B1, undeclared | 5 and 15 minutes are masked at once, and forecasts stay within 4%. A factor of 2, or any factor at a site without history, is served wrongly and reported as `wrong_period`. |
| D2 | Hub of 30: 86% of gradients at 85% of the budget, and `peer_budget_saturated`. The other two cases: 100%. 10 neighbors at 5 KB/s: 7% at 77%. |
| D3 | Retiring a detector changes a median of 2 of 16 slots (at most 6); the edge idles with `layout_mismatch` until both have joined. |
| D5 | 500, 2,000 and 5,000 detectors: 14, 48 and 162 ms per step, always joint; 0.27, 0.97 and 2.3 GB, mostly the history; first start 3, 7 and 13 s |

## Left as it is

- A sudden real change of a whole site of 12 or more detectors (speed to 60%, or flow to 20%) is masked as
  `wrong_scale` until it ends or is confirmed. It cannot be told from a wrong unit.
- A fixed parameter other than `interval_s` that is edited by hand takes effect at a restart.
- The fourth of four simultaneous 7.6 MB posts gets 503 from the 16 MiB queue limit.
- In a replay region, undoing an import of later times does not move the origin back.
- Forecasts are functions of the readings, so they approximate them for anyone who may read them.
