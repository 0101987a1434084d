# Training policy

Harnesses and noise level: [model-inputs.md](model-inputs.md).

## Problem

A live site makes 172,800 updates per day of readings, and the model is limited by data: 2.5 times
the updates gained only 0.3-0.4%. A schedule by step count cannot serve both the backtest and a
site that runs for months.

## The update budget

Each day of readings adds 700 full-rate updates to a budget. An update runs at
`min(1, budget / 4000)` of the learning rate and spends that fraction. An import gives a constant
rate and then an exponential decay; a live feed gives about 0.4% of the full rate. The head, the
encoder and the fusion stage have separate budgets, so a site that runs alone for its first day has
not spent what it needs to learn its neighbors.

Our first guess, a budget linear in the data, failed with short history. From 2 days of PEMS08,
`benchmarks/all_day_training.py` gave 21.09 after 1,650 updates and 24.14 after 9,150. With two days,
each is the other's profile, which the network learns. The daily allowance now shrinks with the
history. MAE over the next 2 days, for two start days (loop, batch 16, learning rate 0.004):

| Full-rate updates for the first 2 days | PEMS08 | METR-LA |
|---|---|---|
| 0 (the baseline) | 22.55, 16.42 | 4.77, 4.49 |
| 29 | 20.60, 15.92 | 4.33, 4.10 |
| 114 (shipped: 280 at half the learning rate) | 20.36, 15.61 | 4.01, 3.95 |
| 800 (linear) | 21.15, 15.84 | 4.16, 4.15 |

With that rule, 1,700, 9,200 and 30,600 actual updates gave 20.54, 20.39 and 20.52 for the first
PEMS08 start day, and 16.05, 15.76 and 15.53 for the second.

## At the true rate

Commit 83a1d02 (batch 16, rate 0.004) missed the 1% limit. After 345,600 updates its error was 1.4%
above the best of four shorter schedules from 28 days of history, and 1.5% from 2 days. We looked for
the cause on the shipped configuration with a cheaper proxy (loop, two local PEMS08 sites, 28 days):

| Updates before + during the 2 scored days | Default | Half the budget | Average decay 0.9999 |
|---|---|---|---|
| 2,000 + 11,500 | 12.254 | | |
| 600 + 57,600 | 12.281 | 12.274 | 12.278 |
| 35,000 + 20,000 | 12.327 | 12.293 | |

The proxy loses only 0.2-0.6%, and neither remedy exceeds the noise, so we changed nothing. It
understated the loss. **The shipped configuration (2316b0c) also misses**: from 28 days, 12.605 at
the true rate against 12.445, which is 1.28% worse (95% interval 0.08 to 2.64). Over half of the
difference falls in one of five time blocks. The proxy has no neighbors, so the next suspect is the
weakly decayed fusion stage: try a larger `split_weight_decay` or half the budget in the true run.

## Sampling

We expected recent data to matter most. It overfits instead: moving from a third of the rows in the
last 2 days to a tenth gained 0.9% on both PEMS08 and METR-LA. No recency at all cost 0.9% and 0.2%.
Shipped: one row in eight from 2 days, one from 7, two from 28, four from the whole window.

Doubling the loss weight of labels far from the baseline (`VARIANT=incidents` of
`experiments/model_variants.py`; backtest, METR-LA) lowered the sudden-change error from 15.89 to
15.32, and raised that slice's gain over local from 3.9% to 4.9%. It raised the overall error from
2.860 to 2.883, so we rejected it.

## Optimizer (loop, batch 8, about 27,000 updates)

| | METR-LA | PEMS08 |
|---|---|---|
| Rate 0.003, decay 0.14, 800 updates per day | 2.881 | 12.71 |
| Rate 0.0015 | 2.876 | 12.73 |
| 350 updates per day | 2.875 | 12.72 |
| Decay 0.06 | 2.867 | 12.77 |
| Decay 0.25 | 2.900 | 12.76 |
| Average decay 0.9997 instead of 0.999 | 2.882 | 12.74 |

The optimum is flat. Shipped: rate 0.002, decay 0.1, 700 updates per day.

Fewer simulated faults (5% late and 10% outage rows instead of 10% and 15%) gain 0.15% overall and
lose 1.2-2.5% in an outage. Real feeds are often late, so we kept the higher shares.

## The all-day miss

Commit 4e4b3a6 lowered the learning rate to 0.0015 and the decay to 0.06, and rescales each sample by a
random factor of up to 1.55. On the same two PEMS08 sites and days, from 28 days of history:

| Updates | 2316b0c | 4e4b3a6 | With 3 times the feed's budget |
|---|---|---|---|
| 2,000 + 11,500 (best shorter schedule; two seeds) | 12.445 | 12.454, 12.441 | |
| 600 + 57,600 | | 12.457 | 12.452 |
| 600 + 345,600 (live rate) | 12.605 | 12.506 | 12.502 |

The block that held most of the excess fell from 14.64 to 14.27, against 14.24. We did not isolate
which change did that. Seeds differ by 0.1%, so the old 1.3% was not seed noise. The likely cause is
overfitting once the whole import budget is spent, which only the live rate does within two days: that
budget times the learning rate is now a quarter lower. Rescaling alone is worth 0.1% at 58,000 updates
(shipped architecture), which is within the noise, and -0.1% to +0.1% in the short loop.

Two days say little about the months after the import budget is spent. Then the feed's budget sets
how fast the model follows the traffic (loop, budget exhausted before the scored 12 or 24 days):

| Full-rate updates per day: imported, fed | PEMS08 | METR-LA (shipped architecture) |
|---|---|---|
| 700, 700 | 12.809 | |
| 700, 2,100 | 12.760 | |
| 300, 700 | 12.805 | 2.846 |
| 300, 2,100 | 12.746 | 2.846 |

The runs with 2,100 on PEMS08 also made twice the updates, to be able to spend them. From 2 days of
history, the tripled budget lost 0.3%. So a feed's budget keeps growing with the history, to 2,100 at
42 days. From 2 days, 29,400 updates were 1.6% worse than 5,300 on one start day and 2.6% better on
another. Half the budget gave 0.2% worse and 1.1% better. We chose 70% of it (`full_budget_days` 14).

The final runs (ed7b7f7) meet the limit on all four PEMS08 sites: 0.25% from 28 days and 0.42% from 2.
Two runs that we had not tuned on finished after the model was fixed, and show that the problem is
smaller but not gone:

| Two sites | Best shorter schedule | Live rate | Excess |
|---|---|---|---|
| METR-LA, 28 days | 2.805 (14,300 updates) | 2.841 | 1.3% [0.4, 2.2] |
| PEMS08, no history | 22.03 (5,300 updates) | 22.57 | 2.5% [0.3, 4.9] |

On METR-LA the fallback loses as much (2.84 to 2.87), so the neighbors are not the cause. Two shorter
schedules of nearly equal length differ by 1.8% there (2.805 and 2.855), so two days resolve little.

More seeds show that the METR-LA miss is not noise, and that a smaller budget removes most of it:

| `updates_per_data_day` | Live rate, by seed | Best shorter schedule | Excess |
|---|---|---|---|
| 700 (shipped) | 2.841, 2.851, 2.856 | 2.805, 2.825, 2.813 | 1.3%, 0.9%, 1.5% |
| 300 | 2.828, 2.835 | 2.820, 2.831 | 0.3%, 0.1% |

Part of the smaller excess is a worse control. The live error itself falls by 0.5% in both seeds.
The default is unchanged, because this is two sites on two days, and the budget also limits the backtest's
updates: every figure in docs/accuracy.md would need a new run, on PEMS too. That is the next step.

## Optimizers (loop on 4e4b3a6; change of joint MAE in percent)

| | METR-LA | PEMS08 |
|---|---|---|
| Adam in the eigenbasis of each matrix's gradient covariance (SOAP) | -0.3 | 0.0 |
| ... with decay 0.02 / 0.15 | -0.3 / +0.1 | +0.2 / |
| Momentum 0.98, variance decay 0.999, rate 0.003 | +0.2 | |
| Huber loss | 0.0 | |
| 30% outage rows (1.5-1.7% better in an outage) | +0.2 | +0.2 |
| More rows from the last 7 and 28 days | +0.3 | +0.1 |

SOAP costs 10-20% more time per step. With neighbors entering earlier it gained 0.2% together with
removing the rescaling, so we kept AdamW. After 44,000 updates on PEMS08, 8 times the fusion decay,
twice both decays and noise on the embeddings all stayed within 0.1%.
