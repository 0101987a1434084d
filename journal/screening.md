# Screening

Site-wide steps have since been redesigned: see [disruptions.md](disruptions.md).

**Problem.** Release 0.3.0 masked only long constant runs. One hour in vehicles per hour turned a
forecast of 24 into 198 a week later; a closed road was forecast as open for an hour; nothing was
flagged. Fed the benchmark's dirty feed unscreened, its model scored an MAE of 51.4 against 20.7
with those readings missing (PEMS04, 2 days), and 38% more on the day after a corrupt hour.

## Mechanism

Earlier days give a reference per detector and UTC hour. Rules compare rows with it, vectorized over
a block, and carry a small explicit state. Checkpoints of that state (each day's start, and the last
16 to 32 rows) let a late or corrected reading be screened again from there. Evidence sums are
integers, so any block size and order gives identical masks; a seeded test checks that.

Rejected without building: a reference that changes with every row (not vectorizable, and one late
reading would invalidate everything after it); a bounded look-back without state (a quiet detector's
zeros need hours of evidence); fixed physical limits (they depend on lanes, which are unknown; ingest
already refuses 100 vehicles a second).

Dead detectors used to be served at their stuck value, because it might be a closure. Closures are
now detected, so a dead detector gets the model's forecast. A closure's zeros are visible while it
lasts and hidden afterwards: the model then sees a gap and a normal reading, and the profile is clean.

## What each change gained

Clean share: readings masked in the unchanged data. Leak: absolute error of unmasked faults per
reading, PEMS04 (mean flow 211), before any model.

| Change | Before | After |
|---|---|---|
| A detector's habitual floor is not stuck (PEMS stations rest at 35, 43, 62 for hours, a constant for a failed lane) | clean share PEMS04 0.137%, PEMS08 0.096% | 0.059%, 0.048% |
| Spike threshold 6 to 4.5 deviations | leak of multiples 0.148; clean spikes 0.002% | 0.070; 0.007% |
| Error codes at 2 deviations, in either direction (with the row above) | leak of codes 0.241 | 0.044 |
| A step down ends an excess; only readings above the ceiling make a day excessive | 8,225 right readings masked in a dirty feed | 393 |
| Closure votes need stops within 20 minutes of each other | dead readings taken for closed: PEMS04 735, AMSTERDAM 1,517 | 312, 1,244 |
| A rise counts from the level before it, down to half of typical | LUZERN's x4 hours 48% masked (Sundays missed) | 84% |
| Repeat rate among positive readings only | false stuck runs at 0.2 vehicles a minute | none |
| The site's level is rebased when the reference changes at midnight | a lasting x2 latched on 2 of 4 LUZERN sites | 0 |
| A first zero is weighed against the reading before it, not only the low reference | 184 of 198 closed detectors flagged in 15 minutes (PEMS04, 6 seeds) | 326 of 330 (10 seeds) |
| A site-wide step must exceed its counting noise | false `wrong_scale` at 2 vehicles a minute; 0.13% masked | none; 0.002% |
| A snapshot of the masks for restarts (28 days, 50 detectors) | 250 ms | 52 ms |
| Blocks of 128K readings | 5,000 detectors, 6 days: 8.3 s | 4.3 s |

## Failures and wrong guesses

- **A self-sustaining mask.** A first version excluded any day with 2 hours of masked excess, and
  tightened the limit after it. A spike on the day after a holiday then locked a healthy detector out
  for weeks, since nothing masked is learned. Only exceeding the real ceiling may cause that now.
- **Judging an excessive day by hourly means** raised the masked share of a single detector's lasting
  x4 from 15% to 42% (LUZERN), but masked three days of a PEMS08 detector that reads 4 to 5 times
  its level (clean share 0.048% to 0.087%). Reverted: x4 on one noisy detector is not separable.
- **The floor as any earlier daily minimum** left the least (0.009% stuck on PEMS04), but a detector
  that sticks at night would often match one. The floor must have repeated on two days.
- **Counting reduced flow nearby as a closure vote** barely moved LUZERN's lone closures (0.020% to
  0.018% masked as dead). Kept, since a queue behind a closure is the expected picture.
- For four minutes, main counted every zero of a first day as dead: an in-place `replace_nan` turned
  an unknown reference into infinite evidence. Low counts were biased by 10%; a test now checks bias.
- Totals divided evenly over 15 rows looked stuck. Repeats that the whole site shares now need 20 minutes.

## A lasting wrong unit and restarts

After 28 days the window holds only the wrong unit. The reference is therefore carried forward where
no day has usable readings, and `state/screening.msgpack` saves it daily, with the masks and a
checksum of each day's readings. Carrying it is dangerous when the old history was the wrong one, so
it is dropped if readings are removed, or if an import rewrites the window's first day.

## The profile

It is computed on demand from the screened means (0.3 ms), with no state. MAE of the `profile`
baseline, middle 20%, two sites:

| Bound on one day | PEMS04 | PEMS08 | AMSTERDAM | LUZERN | METR-LA |
|---|---|---|---|---|---|
| 0.3.0: none, and no profile near a gap | 23.19 | 25.08 | 4.87 | 10.94 | 3.79 |
| Median +- 2 MAD | 22.97 | 25.99 | 3.73 | 10.80 | 3.58 |
| The same, never inside the 20-80% quantiles | 22.68 | 24.96 | 3.82 | 10.78 | 3.63 |
| That with a daily decay of 0.93, not 0.97 | 22.26 | 24.10 | 3.85 | 10.92 | 3.63 |
| **Chosen:** quantiles 30-70%, which bound one of three days too; decay 0.95 | 22.40 | 24.59 | 3.74 | 10.86 | 3.59 |

## Results

`python -m benchmarks.dirty_feed DATA/SET/interleaved DATA/SET/readings.npz`, seed 0, 28 days of
history, `--initial-updates 300` (live: 60). The last two rows used interim pretrained weights.

| Options | Dirty against missing | Closed detectors flagged in 15 minutes | Clean: masked, MAE | Day after a corrupt hour |
|---|---|---|---|---|
| PEMS04 `--days 5` | 17.942 / 17.859, +0.47% | 33 of 33 | 0.057%, +0.03% | -0.00% |
| AMSTERDAM `--days 4` | 3.137 / 3.136, +0.05% | 24 of 24 | 0.005%, +0.01% | -0.12% |
| PEMS04 `--live --days 1` | 19.565 / 19.509, +0.29% | 33 of 33 | | |
| AMSTERDAM `--live --days 1 --skip-days 3` | 4.186 / 4.180, +0.16% | 24 of 24 | | |
| PEMS08 `--days 3` | 14.292 / 14.246, +0.33% | 19 of 20 | 0.037%, **+0.15%** | -0.06% |
| LUZERN `--days 14` | 8.455 / 8.460, -0.05% | **0 of 21** | 0.019%, +0.06% | -0.00% |

A wrong unit is flagged with its first interval when the feed is on time. Misses:

- PEMS08's clean cost is over 0.1%. The likely cause is that its labels contain stuck runs, for
  which the forecast is now the road's traffic.
- LUZERN's first 15-minute reading of a closure arrives after 17 to 23 minutes. After 30 minutes,
  93 of 105 detectors are flagged (5 seeds). Its real closures hide another 0.09% of the readings
  once they are over.
- A lasting x4 on single LUZERN detectors is only 34% masked; on the whole site, 99.7%.
- With speed as the target, PEMS04 has 0.13% masked, nearly all as stuck.

Two live sites with 28 days of minute readings, each pinned to one core of a loaded machine:

| Detectors | Serving after first start, restart | Cores | Resident memory | Joint responses |
|---|---|---|---|---|
| 50 | 2.1 s, 1.6 s | 0.02 | 85 MB | 100% |
| 1,000 | 8.1 s, 3.3 s | 0.07-0.09 | 550 MB | 100% |
| 5,000 | 41 s, 15 s | 0.3-0.7 | 2,500 MB | 73% and 98% at a load average near 30 on 32 CPUs; 80% and 0% at up to 118 |
