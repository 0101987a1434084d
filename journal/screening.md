# Screening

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
- Totals divided evenly over 15 rows looked stuck. Repeats that the whole site shares now need 20 minutes.

## A lasting wrong unit and restarts

After 28 days the window holds only the wrong unit. The reference is therefore carried forward where
no day has usable readings, and `state/screening.msgpack` saves it daily. Carrying it is dangerous
when the old history was the wrong one, so it is dropped if readings are removed, or if an import
rewrites the window's first day or the day that the file has a checksum of.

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
