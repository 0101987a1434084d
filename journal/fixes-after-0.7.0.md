# The testers and the cost of the fixes after 0.7.0

All testers are models that wrote none of the code that they tested. Their reports, scripts and untried leads are in [experiments/finds/](experiments/finds/), and each bug has a note in [bugs/](bugs/).

| Tester | Part | Ids | Finds |
|---|---|---|---|
| `ledger` | The core, and clients' records against the promises | QA | 5 |
| `connectors` | Clients, imports and mappings | QB | 15 |
| `tools` | The operator's tools | QC | 9 |
| `outputs` | The fixes of serving | QD | 8 |
| `pulls`, `tables` | The fixes of pulled sources | QE, QJ | 15, 6 |
| `stores` | The fixes of stores and replicas | QF | 7 |
| `queue` | The fixes of the worker | QG | 7 |
| `consent` | The fixes of membership and privacy | QH | 8 |
| `loops` | The fixes of forecast values | QI | 6 |
| `late` | The changes that the others had not read | QK | 2 |
| `feeds` | The later fixes of pulled sources and restores | QL | 7 |
| `held` | The later fixes of sent values, elections and screening | QM | 4 |
| `flood` | The changes for overload | QN | 6 |

Every tester of fixes found bugs in them, after the fixes' own scripts and tests had passed. Of the 15 finds of `pulls`, 13 were regressions. So the fixes of those finds need new testers too.

## Reruns

On 39a4b215, 121 of the 124 earlier scripts of pulled sources, the worker, membership, stores, forecast values and routes passed. Two wait in their setup for a forecast that is `joint` on empty
embeddings; [a patch](experiments/finds/empty_embeddings.patch) adapts them. The third showed a new race of retention (DR17), and passed 12 of 12 runs after its fix. The 18 scripts of serving and overload passed at their fixes.

On e82c15a9, `splitcast simulate`, 500 schedules of its `--replicas`, and the fault harness with three replicated sites violated no promise. The harness missed most of its targets for `joint`,
which was [MB19](bugs/bug-mb19-corrections-withhold-live-embeddings.md), since fixed.

`verification.upgrade` from 0.7.0 failed then, and [has been replaced since](bugs/upgrade-check-review.md). It expects `joint` 8 s after an upgrade, but an upgraded site now withholds its embeddings until the next interval. On a weekend, its 3 days of history also give empty embeddings.
It found no wrong reading. With [8 days of history and a longer wait](experiments/finds/late/upgrade.patch), its 205 checks passed once. That patch is not applied, because it lengthens a time limit: the pause of up to
an interval should be removed or accepted first.

## Cost

This is `python -m benchmarks.reference_load --https --sites 100 --rate 5000 --connections 1000 --duration 60 --site-cpus 0-3 --client-cpus 8-15 --start-cpus 0-31`,
which is a quarter of the reference load, on an otherwise idle EPYC VM. The two commits ran alternately, and each cell has the three runs in their order.

| | 17aebb9c | 1bb29e40 |
|---|---|---|
| Service level | Held three times | Held three times |
| Cores | 1.34, 1.29, 1.26 | 1.30, 1.28, 1.33 |
| Cores without requests | 0.86, 0.71, 0.84 | 0.79, 0.91, 0.75 |
| p99, ms | 0.76, 0.72, 0.82 | 0.70, 0.68, 0.76 |
| Neighbors used, % | 100, 100, 100 | 100, 100, 100 |
| Disk writes per site, GB a day | 1.9, 1.9, 1.8 | 2.0, 1.9, 2.4 |

No difference in CPU time shows. The later fixes are not in that commit, and the national load has not been run. Two changes may matter there: an empty embedding no longer counts as a used
neighbor, and a correction withholds the past of its detector's pools.
