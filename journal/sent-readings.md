# One value per pool and time

## Problem
[The pool ledger](pool-ledger.md) fixes a time's members, and not their readings. After a correction of one detector, the difference of a time's two training rows had a correlation of 0.88 with that
detector's deviation ([MB4](bugs/bug-mb4-changed-readings-give-second-value.md)). A reading is an input of the next 21 hours, and through the profile of the same hours on every later day.

## Design
`model/sent_readings.py` detects a change of the screened readings by digests, and blocks the affected times in the ledger. It does not depend on the cause, so it covers posts, imports, deletions, undos,
annotations, masks and changes while the site is stopped. Readings older than 1 to 2 hours have a saved digest per detector and day. Newer ones change all the time, so each live version is compared instead:
a difference in `group_size` members hides each of them, which lets a late feed pass.

| Alternative, not built | Why not |
|---|---|
| Save each time's sent values | About 480 MB at a hub with 150 neighbors, and the encoder could not train on them. |
| Encode from a frozen copy of the readings | About 580 MB at that hub, and a corrected error would stay in the embeddings for the whole window. |
| Withhold only the hours after the change | The profile channels of later days would still differ by that detector, and they are not rounded to levels. |
| Ignore small changes | It needs the old hourly means, 19 MB at that hub, and a threshold that no attack has justified. |
| Exempt a day on which all members changed | They may have changed at different times of it. |

Two parts of the first version were replaced. It blocked all sent times when the origin went back, although unchanged readings give the same value. And it kept the live versions only in memory, so a restart allowed a second one.
A tester then found that it took pools without digests for unchanged ([QH2](bugs/bug-qh2-pools-without-digests.md)). They are now blocked, so an upgrade from 0.7.0 withholds the past that it has sent.
The same tester showed that a large correction also changes the times before it, through the detector's levels ([QH6](bugs/bug-qh6-correction-changes-earlier-times.md)). The backtests below predate that fix.

## The oldest day
A digest of a whole day cannot be compared once a part of it has expired. The digests now cover the `history_days` before the sealed time, so the oldest one is of a part of its day, and is renewed with each seal.
That part begins 1 to 2 hours before the window, which also covers the model's oldest hour means. Its expired means are averaged again from the screened readings, which a block keeps a day longer.
Expiring whole days instead would change the forecasts and enlarge the rings. Digests of whole days from those readings would leave 70 minutes of each day without one.

In an hourly replay of 4 days at 48 detectors of each of PEMS04, LUZERN, METR-LA and AMSTERDAM, with a window of 7 days, no digest changed falsely, in the running history or in a rebuilt one.
All of a block's digests took 0.7 to 1.8 ms there without the cache, on a busy machine. The new one is computed once an hour for each chunk, and at the start.

## A block that is behind
A block whose newest reading precedes the sealed time has no profile in any sent row, until it catches up. Its pools are dead detectors' at that moment, so a neighbor's forecast loses only their usual curve.
A block that lags less reads up to an hour before the digests' window, so that window is an hour longer, and the ring has `history_days` + 2 rows. A saved table with the shorter ring is compared like one of another
`history_days`: without its first two days. Six tables of the earlier code, from different hours of the day, blocked no pool.

| Alternative, not built | Why not |
|---|---|
| A digest of each block's older readings | It cannot be compared once a backfill has advanced the block's window, so each backfill would block the whole past. |
| Hide the older readings in the inputs | The levels and the live inputs' caches read them too, and the site's own forecast needs them. |
| Let the sealed time follow the slowest block | The other blocks' unsealed readings would exceed the 2 hours that a live version's digest covers. |

## The live value of a blocked pool
At first, a block emptied the live slot too, so constant corrections kept a site's embeddings empty ([MB19](bugs/bug-mb19-corrections-withhold-live-embeddings.md)). `model/held_pools.py` now keeps the
last live labels and inputs of each detector, and gives them to a blocked pool until the origin moves. The rules for pools still apply to them, so new settings take effect at once.

| Choice | Alternative |
|---|---|
| The labels and expectations are saved once per origin: 24 bytes per sent detector and quantity. | The encoder's inputs would add 212 bytes, about 3 MB a minute at a hub with 150 neighbors. Saving nothing leaves a new trainer empty for up to an interval. |
| Only a live row counts as sending its origin. | Before, a training batch did too, so a change just after it blocked an origin that had no value to keep. |
| A changed pool also keeps the first value of the next origin. | A large site reads that origin's inputs ahead, so they may precede the change, and the next reading of them gave a second value. Comparing the versions of the inputs would spare the fresh ones, but must pass through three modules. |
| A held pool ignores new readings. | Its learned channels could follow those of `group_size` members, which needs a second kind of digest. |

## Cost
Backtests with and without the change: one seed, interleaved ownership, the first 30 days of METR-LA (speed, `low_count = 0`) and 25 of AMSTERDAM (flow), 1,500 initial updates, the middle span. Cells are the joint MAE at 15, 30 and 60 minutes.

| Case | Without | With |
|---|---|---|
| METR-LA, `mature` | 2.726, 3.080, 3.437 | 2.726, 3.080, 3.437 |
| METR-LA, `corrupt` | 3.008, 3.323, 3.637 | 3.009, 3.324, 3.637 |
| AMSTERDAM, `faulty` | 5.998, 6.137, 6.292 | 5.998, 6.137, 6.292 |

These feeds correct nothing, so the table has only the cost of masks, late feeds and the unsealed hours. In an hourly replay of 10 days at 48 detectors of each of PEMS04, METR-LA, AMSTERDAM and LUZERN, screening changed no sealed reading.
Neither did a reload with the screening file. A reload without that file changed those of 1 to 14 of the 48.

**The worst case was not measured again.** A source that revises old readings of most detectors every day leaves its neighbors about a day to train on. [The review of the pools](bugs/pools-review.md#the-cost-of-a-withheld-past) measured that:
joint training then lowers the error by 0.0% instead of 0.8% on METR-LA, and by 0.6% instead of 1.7% on AMSTERDAM. A hub that corrects a 20-day-old reading of a random detector every minute should lose most of its past beyond a few days.

`splitcast leakage` on PEMS04, with 1,500 updates instead of 48,000: the attack with the known encoder lowers the neighbor's error from 20.27 to 17.67, against 18.0 in the published full run.
The attack with known pools removes 4.0% for `35% dead for days`, against 3.5%. The command does not apply the comparison to the rows that it attacks, so it shows only that nothing else has changed much. It was not rerun without the change.

At 50 detectors with minutes of flow and speed, the comparison takes 0.7 ms of CPU time per new minute, 2.8 ms at most at an hourly seal, and 11 ms at the start, on a busy machine. The digests add 15 KB to the model state.
A hub was not measured; both figures grow with the blocks that have sent detectors.
