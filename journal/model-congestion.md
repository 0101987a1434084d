# Speed, congestion, and a longer pretraining

This entry continues model-pretraining.md. Its experiments `pretrained_lockstep.py` and `neighbor_disagreement.py`
run only on release 0.4.0.

## Problem

A flow site's speed came from the frozen member alone, without neighbors or training, and was 4% worse than
`--target speed`. Nothing warned of a queue. Pretraining had 3 core-hours and few speeds, and a guard around the
network made up for the wrong scales that it had never seen. At the same time a step had to get no dearer.

Tuning figures are from the real backtest on the middle span: interleaved, seed 0, `not_repeated`. Seeds differ by
under 0.05%. The last span is in docs/accuracy.md.

## One pass per quantity

| Option | Outcome |
|---|---|
| One pass with both quantities as inputs and outputs | Not built. Only Portland, Aarhus and the simulation have both, and covariates in pretraining had already hurt. It also doubles a batch's preparation. |
| Both quantities as further blocks of one pass | Not built. It doubles the bytes that a step touches. |
| **The same network once per quantity; a batch trains one of them** | Speed beside flow is then `--target speed`, and all speed-only data trains it. A step does what it did. |

Each quantity has its own encoder, online member, correlations and blend. The other two quantities are
covariates that only the site learns.

| Share of batches for speed | AMSTERDAM flow | Its speed | 15-minute onset AP | PEMS04 flow | PEMS08 flow |
|---|---|---|---|---|---|
| 0.4.0: none | 7.618 | 4.113 | | 19.035 | 15.905 |
| 1/2 | 7.663 | 3.849 | 0.342 | 19.035 | 15.859 |
| **1/3** | 7.633 | 3.863 | 0.333 | 19.026 | 15.851 |
| All (`--target speed`) | | 3.849 | 0.346 | | |

A backtest is short of updates, and a live site is not, so this choice matters mostly for the backtest and for the
first hours.

The live message first always had two rows. At the minimum budget, a hub's live embeddings were then 21 steps apart
behind dead edges, where a test allows 16. A site without speeds now omits the second row. One with speeds still pays
its 100 bytes.

## The trunk

"Inference runs once per interval" was wrong for the frozen member: it runs again whenever any neighbor's embedding
changes. So the added capacity is a trunk that reads only the site's own readings and road distances. Its result is
cached per interval and per training batch, and both members read it. The frozen member lost a layer. The trunk's own
gain was not separated from that of the data and the steps.

`benchmarks/model_step.py`, three runs side by side, ms per step; the first two rows have warm caches:

| | Before | After |
|---|---|---|
| Flows only | 1.08, 1.22, 1.25 | 1.26, 1.36, 1.51 |
| With speeds, then half of the batches | 1.19, 1.32, 1.39 | 1.51, 1.54, 1.62 |
| Final code, `--cold`: flows only | 1.26, 1.43, 1.61 | 1.31, 1.48, 1.61 |
| ... with speeds | 1.25, 1.32, 1.34 | 1.27, 1.46, 1.75 |
| Retained memory, MB: flows only / with speeds | 29.0 / 37.2 | 30.6 / 40.1 |

The update itself is unchanged. The trunk adds 6 ms to each set of 8 batches, which is bound by arithmetic. Twice the
`LIVE_CYCLE_COUNT` would cancel it, but would also double the time that a new or upgraded site needs to train.

## Pretraining

18,000 updates of about 82,000 detector-rows: 1.5 billion rows against 0.17 billion, for 2.4 times the weights, and 104
core-hours for `joint` and `local` together. Both see the same rows. New are PEMS-BAY, Aarhus, Melbourne, 16 simulated
networks instead of 3, and speeds with deeper or flatter queues and more noise. The California speeds of xinychen/transdim
were left out, because they have no detector ids with which to exclude the scored roads.

We first rewrote pretraining in JAX for a GPU (`experiments/jax_pretraining.patch`, against 84c372f), and then got none.
On one core, XLA took 32-40 ms for a gradient of 512 rows, as our tape does, but 46-69 ms to draw them, many times
NumPy's time. So the tape stayed, and gained an exchange between machines. An update took 81 ms on 32 machines.

| MAE | METR-LA | AMSTERDAM | LUZERN | PEMS04 | PEMS08 |
|---|---|---|---|---|---|
| 0.4.0 | 2.829 | 3.882 | 7.860 | 19.035 | 15.905 |
| After 4,000 updates, at the full rate | 2.823 | 3.870 | 7.878 | 19.092 | 15.929 |
| **After 18,000** | 2.807 | 3.849 | 7.863 | 19.035 | 15.859 |
| ... without training at the site | 2.893 | 3.991 | 7.967 | | 15.931 |
| ... `local` | 2.831 | 3.880 | | | |

We expected 2% on speeds, and got 0.8%. The training loss was flat from update 1,500 until the rate fell, and the
frozen member, with four times the weights, is only 0.5% ahead of the online one in it. What a site learns of its own roads is worth
3-4% on speeds, and no pretraining replaces that. A new member, who has only the pretrained weights, gains more: 3-5%.

Storms and scaled senders are factors on 4% and 6% of the rows. Without any guard, all neighbors at x1.25 then cost
-0.2% to +1.0% against the fallback at trained sites, so the guard and its meter are deleted.

## Settings at the site

| Change of MAE in percent: all / outage | AMSTERDAM | METR-LA | LUZERN | PEMS08 |
|---|---|---|---|---|
| Rate 0.0006 instead of 0.0003 | +0.1 / +0.7 | +0.1 / +0.4 | +0.1 / +1.4 | 0.0 / +2.1 |
| Rate 0.00018 | +0.2 / -0.1 | | 0.0 / -0.5 | 0.0 / -0.6 |
| **20% simulated outages instead of 10%** | +0.1 / -0.6 | | 0.0 / -0.6 | 0.0 / -0.9 |
| 10% rows without neighbors instead of 20% | +0.1 / 0.0 | | | 0.0 / -0.4 |
| Weight decay 0.4 instead of 0.08 | | | +0.4 / +0.2 | +0.1 / -0.1 |
| Encoder rate x4 | +0.2 / +0.6 | 0.0 / +0.1 | | |
| Congestion weight 1.5 instead of 0.6 | +0.2 / +0.2 | +0.1 / +0.1 | | |

The higher congestion weight adds only 0.001-0.002 of onset AP. Training at the site adds 0.05, and cuts AMSTERDAM's worst
calibration gap from 20 to 5 points. The interval has a second scale for congested detectors. Coverage there rose from 60% to 76% on
AMSTERDAM, and was 77% without training at the site, with the calibration still running; its share of that was not separated.

## Pooling that the gradients train

`experiments/learned_pooling.patch` replaces a slot's mean by a softmax over the active detectors, with no weight over 1/3.

| Gain over `no_gradient` in percent: all / outage | METR-LA | AMSTERDAM | Model's ms per step | Known-encoder attack, METR-LA / PEMS04 |
|---|---|---|---|---|
| **Fixed groups** | 0.04 / 0.3 | 0.24 / 0.5 | 1.56-1.72 | 2.459 / 17.79 |
| Shared by all edges | 0.24 / 1.5 | 0.36 / 0.3 | 2.00-2.22 | 2.507 / 17.76 |
| Per edge | 0.29 / 1.9 | 0.31 / 0.4 | 1.85-2.00 | the same |

We expected it to fail on leakage, and in the one case measured, the whole site, it did not: 0.4.0 has 2.542 / 17.74. That case
has one neighbor, so the two kinds coincide, and the small and sporadic sites were not measured. It fails on cost instead. It
adds 0.3-0.5 ms to every step, and neither kind reaches 0.4%. It is not shipped. The next thing to try is to compute the pooling
once per 16 updates, like the attention; the cap must then still hold when a member is missing.

## Leakage

The new encoder let the known-encoder attack on METR-LA reach 2.459, which is 3.3% below 0.4.0 and over the limit of 3%.

| Levels of each sign | That attack | AMSTERDAM: all / outage | PEMS08 | LUZERN |
|---|---|---|---|---|
| 127 (int8 only) | 2.459 | 3.854 / 4.139 | 15.863 / 20.04 | 7.866 / 8.383 |
| 16 | 2.455 | 3.854 / 4.136 | 15.864 / 20.04 | 7.867 / 8.388 |
| **8** | 2.478 | 3.854 / 4.142 | 15.864 / 20.03 | 7.866 / 8.375 |

Forecasts need the large deviations, and the attack also uses the small ones. The levels are offset from zero, which still means
"withheld". The report now gives the attacker the speed embeddings too. It attacks the target only, so a flow site's speeds
are covered by the run with `--target speed`.

With the final code, the worst of 13 cases and 3 attacks on PEMS04 has an MAE 2.5% below 0.4.0's, and 7.6% more exact estimates.
On METR-LA's whole site those figures are 2.2% and 1.3%.

## Against 0.4.0 on the last span

Three seeds of both; one for contiguous ownership and new members. Gains are in percent.

| | PEMS04 | PEMS08 | METR-LA | LUZERN | AMSTERDAM | Target |
|---|---|---|---|---|---|---|
| MAE of the target | 0.30 | 0.21 | 0.40 | -0.05 | 1.04 | 1, and 2 on speeds |
| ... contiguous | 0.30 | 0.31 | 0.59 | 0.12 | 0.80 | |
| ... in an outage | 0.95 | 1.52 | 1.64 | 0.37 | 1.37 | |
| ... of a new member | 3.5 | 3.2 | 2.8 | 5.0 | 4.4 | |
| Speed beside flow: all / congested / outage | 5.4 / 7.6 / 9.8 | 6.4 / 5.3 / 4.6 | | | 5.2 / 7.9 / 15.8 | 3 / 5 / 7 |
| Interval score when congested | 0.4 | 0.8 | -0.5 | | 8.6 | 0 |
| `joint` over `no_gradient`: all / outage | | 0.0 / -0.4 | 0.07 / 0.7 | | 0.16 / 0.2 | 0.4 / 1 |

With AMSTERDAM's flow as the target (one seed), its MAE is 0.15% lower and its interval score 1.2% higher.

## The upgrade

`experiments/upgrade_error.py`: MAE after 14 days of history, 0.4.0 trained against the new weights untrained, both then at
the live rate. One day, one seed.

| | PEMS04 | PEMS08 | METR-LA | LUZERN | AMSTERDAM |
|---|---|---|---|---|---|
| First 4.8 hours, change in percent | +0.1 | -0.1 | -2.0 | +0.1 | +3.2 |
| The whole day | -0.3 | -0.2 | +0.4 | -0.7 | -0.1 |

A site with a longer history loses more at first: see the row "without training at the site" above.
