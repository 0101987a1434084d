# Following disruptions

**Problem.** Release 0.4.0 made one decision per reading: masked or not. Any site-wide step beyond a
fixed factor was a wrong unit, so a storm that cut flow to 20% was served as a normal day for as long
as it lasted (275 for 53, coverage 0%), also when declared. The same masks froze the status's errors.
Smaller steps were followed, but also learned from, and never flagged.

## Mechanism

A step of the site's level is a *shift*, with three separate verdicts.

| Decision | Made by | From |
|---|---|---|
| Learn from it? | `screening/shifts.py` | Never, until it is confirmed or, if small, a day old |
| Follow it? | The same | Always, unless the site's own readings show a fault |
| Traffic or undecided? | `feed_health.py`, at each forecast | Declared events, the other quantities, the neighbors' embeddings |

The neighbors affect only the flag and the interval. If they affected masks, a history would depend on
which messages had arrived, and sites that all mask a drop would hide it from each other for good.
`model/shared_shift.py` projects each neighbor's mean live channels on the site's own. That assumes
no meaning of any channel, so it should survive retraining.

A followed forecast is not the network's: it is the typical course times the newest level. The network
followed drops to 40% well (error 3-14% of the change), but missed a declared surge by 17-101%.
Rejected without building: dividing the inputs by the shift's factor and multiplying the outputs,
which takes the drop out of the embeddings or needs a second pass.

## What each change gained

| Change | Before | After |
|---|---|---|
| Follow, with an override (PEMS04, flow to 10%): error; interval score | 97%; 1,572 | 0%; 22 |
| Counts that are multiples of a unit factor: LUZERN's x4 masked from 00:00 to 05:00 | 90% | 98.8% |
| A step is at least half a threshold beyond the typical trend, the reference learns brief shifts, and only a sudden rise is unit-sized: clean LUZERN shifted; wrong | 0.54%; 0.145% | 0.27%; 0.05% |
| A rise is unit-sized only from the level before it: clean LUZERN wrong | 0.054% | 0 |
| The other quantities must agree in most rows, by their median; three rows may prove the size: LUZERN's x4 with 3% noise masked | 89% | 96% (0.4.0: 98.7%) |
| Neighbors' projection from 1/2 to 2/3 (shared drops gave 0.69-1.1, lone ones up to 0.63): one lone LUZERN drop flagged undecided | 25% | 100% |
| Noise measured from the shift's own bins: coverage on AMSTERDAM with thinned counts | 56-64% | 80-82% |
| No speed drop with under 12 detectors: clean AMSTERDAM speeds unlearned at sites of 4 | 2.2% | 0 |
| Skip the state machine at normal levels (the per-row version is in b37eaba): loading 28 days | 1,400 ms | 300-340 ms (0.4.0: 220-300) |
| Ring slices, and early exits without causes: CPU time per minute of 50 detectors | 1,540-1,610 us (0.4.0 then: 1,500-1,590) | 560-770 us (0.4.0 then: 800-1,090) |

CPU times are from a busy machine, in alternating runs. The projection is 0.01-0.6 for a lone drop
when the neighbors have a quiet evening, since the site's own channels saturate.

## Failures and wrong guesses

- **"Undecided spans both" conflicts with the interval score.** For a lone drop to 40%, 0.4.0 followed
  with a score of 44 on LUZERN; the two levels alone are 63 apart. The interval therefore spans both
  only for a drop as large as a unit factor, where a fault is a real rival. Near 25% it still loses at times.
- **Keeping shifts out of the screening reference** sustained itself: LUZERN starts with four holidays,
  so each workday morning was a shift, and was never learned. Its first workdays still are shifts.
- **Adding the whole typical trend to the threshold** missed a drop to 40% at dawn.
- **A unit factor within 2x of the drop** masked an unrounded x0.4 as multiples of 1/5. It is now 1.4x.
- **Accepting an occupancy that changed by more than flow** removed no false alarm, and lowered the noisy x4 to 94%.
- **Widening by 25% after a disruption** gave 87-98% coverage and lost up to 4% of score. It is 15%.
- An exact followed level would let a read token recover readings, so it is rounded to one noise deviation.

## Results

`python -m benchmarks.dirty_feed.disruptions DATA/SET/interleaved DATA/SET/readings.npz`, with
`--seed 0`, `--seed 1 --skip-days 7 --thinned` and `--seed 2 --skip-days 11`, each against 84c372f.
Seeds 0 and 1 tuned the constants; seed 2 ran once, afterwards. docs/screening.md has the totals. Failed checks:

| Set, seed | Case | Miss |
|---|---|---|
| LUZERN 2 | Flow to 40% at 02:30, shared and lone | Error 53% and 32% of the change (0.4.0: 70%, 32%), and no flag. The step is within counting noise. |
| LUZERN 1, 2 | Lone drop to 25% | Score 22.1 against 15.0, and 30.3 against 29.9 |
| LUZERN 0, 0, 2; AMSTERDAM 2 | A lone drop and three surges | Coverage afterwards 69, just under 70, 69 and 57%, where the undisrupted run has 69, 55, 62 and 47% |

`benchmarks.dirty_feed`, with the options of screening.md, run before the last two rule changes:

| | PEMS04 | AMSTERDAM | LUZERN |
|---|---|---|---|
| Dirty against missing; 0.4.0 | +0.45%; +0.46% | +0.28%; +0.03% | -0.08%; -0.03% |
| Wrong-unit hours masked | 100% | 100% | 100% |
| Clean share masked; 0.4.0 | 0.056%; 0.057% | 0.005%; 0.005% | 0.073%, and 0.019% after those changes; 0.019% |

On AMSTERDAM both releases give the model the same newest inputs (4 of 850,000 differ) and the same
closures, so screening is not the cause of that difference; training is the likely one. LUZERN fails the
same three checks as in 0.4.0. Of two-hour doublings at each hour of the day, 85% on PEMS04 and 68% on
LUZERN are flagged at their end; most of the others are at night or at dawn.
