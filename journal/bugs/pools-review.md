# Review of the pools and their ledger

The subject is [the pool ledger](../pool-ledger.md) and [merged pools](../slots-with-dead-detectors.md#shipped-merged-pools). The scripts are in [experiments/pools](../experiments/pools/).
All figures have seed 0 and the weights that were pretrained on fixed groups. Later weights have the same encoder.

## A clock that was behind released the withheld past
- **A clock over a day behind lowered the limit for good.** The rule was meant for a limit that a clock in the future had set. The two cases look alike, so the limit is now suspended, and applies again once the clock reaches it.
- **A clock that was behind at a lost or upgraded site's start set the limit too early.** The limit now also covers the checkpoint's time, and the last time at which a neighbor saw the site.

Both let past times get a second pool. Live embeddings during a suspension still could, so the suspension was later deleted ([PV3](bug-pv3-slow-clock-gives-second-pool.md)).

On real processes, an upgrade from 0.6.0, a kill, a restore and a lost checkpoint store left no pool for an earlier time, and no time with two labels.

## Leakage with pools of 7
`leakage_report.py` against `fixed_groups.py`, which puts the earlier rule into the same code. Both attack 3 rows. Cells are METR-LA / AMSTERDAM / PEMS04,
and the brackets have the readings within 2 rows of a change. Starred figures are from the earlier run, which the 5 repeated cells of cases with dead detectors matched within 0.1.

| Case | Fixed groups | Pools of 7 |
|---|---|---|
| `10% late` | 9.74 / 16.02 / 10.36 (9.8 / 14.5 / 10.7) | 9.71 / 16.02 / 10.31 (9.7 / **14.6** / 10.5) |
| `35% backfilled` | 10.45 / 16.36 / 10.51 (10.0 / 12.7 / 8.0) | 3.84 / 8.23 / 3.41 (2.8 / 5.0 / 2.4) |
| `35% dead by the hour` | 4.7\* / 8.27 / 3.4\* (4.0\* / 10.6 / 2.8\*) | 1.51 / 3.60 / 1.07 (0.9 / 4.7 / 0.7) |
| `35% dead in turns` | 5.2\* / 6.34 / 3.3\* (3.6\* / 2.1 / 1.1\*) | 2.87 / 4.26 / 2.64 (1.1 / 1.0 / 0.7) |
| `35% dead for days` | 7.56 / 10.19 / 3.32 (8.5 / -7.8 / 3.6) | 5.51 / 7.12 / 2.79 (1.2 / **14.3** / 3.1) |

No case is higher over all readings. The last row's brackets cover few readings.
I first took `10% late` for a rise, by comparing it with the earlier figures, whose attack had 5 rows and was weaker.

## The cost of a withheld past
`upgrade.py` lets every site withhold all but its last days, and makes 1,500 updates. Cells are the MAE at 200 origins.

| Network | `local` | 0 days | 1 day | 3 days | 7 days | `joint` |
|---|---|---|---|---|---|---|
| METR-LA | 3.0116 | 3.0043 | 3.0130 | 2.9995 | 2.9995 | 2.9865 |
| AMSTERDAM | 3.6111 | | 3.5879 | | 3.5647 | 3.5511 |

The docs said "some days", but three quarters of the training rows come from 28 days or more. The gain in an outage is unmeasured.
A likely cause is that a withheld row shrinks a slot's correlations. Normalizing them by the rows that have the slot is the next trial, and changes nothing that is sent.

## PEMS04 under faulty
`score.py last PEMS04 faulty 0 VARIANT` gives 21.389 for `joint`, 21.386 for `profiles`, in which every slot has its own group's expectations, and 21.393 for `unmerged`.
So neither the expectations of dead groups nor the merging explains the loss of 0.3%. That leaves the withholding of incomplete pools, or noise.

## Written bytes
`writes.py` follows one full chunk with two quantities through 29 days of live embeddings. A save writes the chunk's array once to the step log, once to LMDB, and once to each replica.

| Dead detectors | Missing bins | Saves a day | MB a day |
|---|---|---|---|
| 2% | 3% | 27 | 1.4 |
| 35% | 0% | 24 | 6.5 |
| 35% | 3% | 24 | 8.1 |
| 10% | 10% | 40 | 9.7 |

A hub's 38 chunks therefore write at most about 0.7 GB a day, in pieces of about 0.3 MB. A step without a new pool compares only object identities.

## Sites without flows
All their groups of a chunk form one pool, which is now withheld while any member has a gap. With every detector counted as low, it was live at 91, 84 and 92% of one day's origins
on AMSTERDAM, METR-LA and LUZERN. With 48 members and 3% of independent gaps, it would be live at 0.97^96, or 5%. Smaller pools would reveal more than before, so this stays.
