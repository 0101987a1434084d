# The backtest: fair controls, parallel runs and what it found

## Problem
Neighbors lower the error by about 1%, so a small bias in a control or a little look-ahead would be
larger than the effect. The backtest also has to predict what a live cluster serves.

## Controls
| Question | Rejected | Chosen, and why |
|---|---|---|
| `local` | A manifest without neighbors | The joint manifest, with no frame delivered. Otherwise the control loses the public roads that pass through other sites, and has other initial weights. |
| Late and missing feeds | The model hides readings on request | Separate histories that never receive them, so no feature can use them by mistake. The model's trends turned out to mishandle a real outage; fixing that lowered the PEMS08 outage error by 4.5%. It costs about 15% of the run time in the scored span. |
| Labels | The model's own label code | A second implementation on the raw file. A test compares the two. |
| A failed site | Not scored while it is down | Scored on its local-only forecast, so `failures` has the same labels as `joint`. |
| When it fails | By data hour | By round. A test showed that a data hour could contain the whole initial training. |
| Copied readings | One figure for all labels | The `not_repeated` slice too. 24% of the scored PEMS08 readings and 10% of PEMS04 repeat an earlier week exactly, and the model's analog days learn that. |

## Parallel runs
Sites are generators that exchange frames once per round, and frames arrive at the end of the round.
Delivery in phase order, as in a live region, would be slightly fresher but serial. The simpler rule
gives bit-identical forecasts on any core count, and live clusters agreed with it:

| Model | Replay | Served MAE against the backtest |
|---|---|---|
| 5873be2 | 1 day after 120 updates | -0.01% |
| 3c355fc | 2 days after 1,200 updates | +0.08% |

With a process per site, a worker spends 23% of its time exchanging frames and waiting for the
slowest site, and 22% refreshing profiles (py-spy, scored span, busy machine). On oversubscribed
cores lockstep is costly: paired workers got 46-52% of a core each, single ones 94%.

| `joint,local` on PEMS08, one run each on a busy machine | Cores | Wall time |
|---|---|---|
| First model, batch 32, 29,000 updates, Haswell BLAS kernels, with the baselines | 4 | 594 s |
| Batch 8, 41,000 updates, Haswell BLAS kernels | 8 | stopped at 295 s, over 90% done |
| Native kernels, and no late feeds for baselines that were not requested | 8 | 258 s |

## Training all day
`benchmarks/all_day_training.py --site-count 2` on PEMS08; MAE over two days, one seed.

| Model | History | 1,650 updates | 3,000-5,000 | 9,000-14,000 | 240 per hour | Live rate |
|---|---|---|---|---|---|---|
| 5873be2 | 28 days | 13.70 | 13.69 | 13.76 | not finished | |
| 5873be2 | 2 days | 21.09 | 22.48 | 24.14 | not finished | |
| 83a1d02 | 28 days | 12.57 | 12.48 | 12.51 | 12.46 | 12.64 (+1.4%) |
| 83a1d02 | 2 days | 20.51 | 19.99 | 20.13 | 20.20 | 20.30 (+1.5%) |
| 2316b0c | 28 days | 12.72 | 12.52 | 12.51 | 12.45 | 12.61 (+1.3%) |
| 2316b0c | 2 days | 20.61 | 19.98 | 20.04 | 20.12 | 20.14 (+0.8%) |

The first model overfitted two days of history within minutes, which no backtest on a full data set
could show. The update budget now shrinks with a short history (model-training-policy.md).

From 28 days the live rate still misses the 1% limit. Most of the excess is in one of the five time
blocks (14.64 against 14.15), and the cause is unknown. A slower weight average and a halved budget
gained at most 0.3% in a proxy of 58,000 updates, which itself showed only 0.2-0.6% of excess. A
fix therefore has to be tested at the true rate.
