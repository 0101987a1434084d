# How neighbors enter the model

This entry describes release 0.3.0; model-pretraining.md has the present design.

Harnesses and noise level: [model-inputs.md](model-inputs.md).

## Problem

The joint forecast should beat a local model by 2%, and by 20% in a feed outage, while the fallback
stays within 0.5% of that local model.

## Where the embeddings join (loop, METR-LA)

| Design | Local | Joint | Fallback | Joint in outage |
|---|---|---|---|---|
| In the head's mixing layer; all neighbors dropped in 15% of rows (commit 5873be2, plus analog days) | 2.982 | 2.945 | 3.007 | 3.418 |
| Separate fusion stage, no gradient into the head | 2.949 | 2.926 | 2.948 | 3.586 |
| + raw features into fusion | 2.949 | 2.924 | 2.949 | 3.469 |
| + multiplicative gating (on top of raw features) | 2.949 | 2.921 | 2.949 | 3.464 |
| Separate stage, both losses train the head | 2.949 | 2.913 | 2.953 | 3.452 |
| + raw features, less weight decay in fusion, 15% outage rows (**0.1.0**) | | 2.905 | 2.962 | 3.338 |

The first row also has an older batch schedule, so compare within it: its fallback is 0.9% worse
than local. Computing both forecasts on every row costs one small layer and closes most of that
gap. Blocking the gradient makes the fallback equal to local, but loses a third of the gain. Gating
cost 0.8% on PEMS08. The fusion stage's extra depth by itself (a local model run through it) gives
0.2% on METR-LA and 0.06% on PEMS08; that much of the reported gain is capacity, not neighbors.

## What else was tried (loop; change of joint MAE in percent)

| | METR-LA | PEMS08 | Kept |
|---|---|---|---|
| Saturate each detector's value before pooling | 0.0 | -0.4 | yes; it also bounds valid embeddings |
| Subtract the day's trend from the untrained embedding | 0.0 | -0.2 | yes |
| 4 channels per slot instead of 2 | 0.0 | +0.1 | |
| 8 attention heads over slots instead of 4 | 0.0 | +0.1 | |
| Learned gain per detector and head | 0.0 | +0.1 | |
| Fusion width 64 | 0.0 | +0.1 | |
| Attention rank 24 instead of 8 | 0.0 | | |
| Encoder width 8 instead of 16 | 0.0 | | yes |
| Noise on received embeddings in training | 0.0 | -0.2 | |
| Random rescaling of detectors in training | +0.3 | -0.4 | |
| No pooling: 4 channels for every detector | -0.6 | | no; it exposes single detectors |

Bandwidth is not the limit: at 2 channels per slot the embedding already carries what the receiver
can use.

## The ceilings

| Loop | Local | Joint | Pooled |
|---|---|---|---|
| METR-LA | 2.937 | 2.887 (-1.7%) | 2.865 (-2.4%) |
| PEMS04 | 17.70 | 17.61 (-0.5%) | 17.66 (-0.2%) |
| PEMS08 | 12.81 | | 12.72 (-0.6%) |

Pooling all readings gains well under 2% on PEMS with this model. For the outage, a ridge regression
on the recent deviations of *every* detector of the other sites gains 7% (PEMS08), 9% (PEMS04) and
11% (METR-LA) over the profile plus trend. That is a linear reference, not a bound, but nothing that
we tried came near 20%.

Stronger weight decay (0.25) shows a gain of 2.6% over the fallback on METR-LA, against 1.6% at
0.06, only because it harms the forecast without neighbors more: joint error is 1.1% higher. We chose
by joint error.

## A neighbor that starts again

An untrained encoder sends pooled deviations, so a neighbor that lost its weights but kept its
history stays useful. With all three neighbors reset, joint beat the fallback by 1.1% (PEMS08) and
1.6% (METR-LA) over the next three days.

We expected the same without history, and were wrong. On its second day a neighbor's profile is a
single day, and it reports deviations that do not exist.

| Rule; all three neighbors lose everything | Joint against fallback |
|---|---|
| Send zeros until there is a profile | up to 20% worse over 6 hours (PEMS08), 4% (METR-LA) |
| Also ignore a neighbor that covers under 40% of the own rows | equal for 8 days, then up to 3.3% worse for a day (PEMS08); 0.3% worse over 24 days (METR-LA) |
| Under 65% (**0.1.0**) | equal over 24 days (METR-LA; PEMS08 not rerun) |

The rule is relative, so sites that start together use each other as soon as they have profiles.
The cost: a newcomer without history contributes nothing for two to three weeks.

## The control lacked a layer

From here on, the loop is `experiments/lockstep_backtest.py` (10,000 + 8,000 updates, one seed).
`experiments/model_trials.patch` adds every variant below to commit 4e4b3a6, as environment switches.

Every change that improved the local forecast (a skip connection, gated outputs) left the joint
forecast where it was. That suggested that the fusion stage was doing local work, and more than the
0.2% estimated above. Letting the local forecast use that layer too confirmed it:

| METR-LA | Joint | Fallback | Gap | Joint in outage |
|---|---|---|---|---|
| Only the joint forecast has the last layer (4e4b3a6) | 2.873 | 2.925 | 1.8% | 3.324 |
| ... 64 wide | 2.865 | 2.928 | 2.2% | 3.308 |
| Both forecasts have it | 2.873 | 2.902 | 1.0% | 3.373 |
| ... 64 wide (`local` trained alone: 2.895) | 2.865 | 2.897 | 1.1% | 3.330 |

So 0.8 of the 1.8 points were capacity, and the second row would have "met" the 2% target without
any more information. The control now has every layer, and a test checks that. We then moved the
embeddings earlier:

| METR-LA; `local` trained alone: 2.903 | Joint | Fallback | Joint in outage |
|---|---|---|---|
| Embeddings enter layer 4 | 2.873 | 2.904 | 3.379 |
| Layer 2 of 3 | 2.873 | 2.909 | 3.301 |
| Layers 3 and 4 (48 wide) | 2.862 | 2.902 | 3.289 |
| Layers 2 and 4; layers 2-4 run twice, for both forecasts | 2.858 | 2.902 | 3.261 |
| ... the local loss on 2 rows only | 2.860 | 2.916 | 3.239 |
| One pass; 2 of the 8 rows have no neighbor | 2.861 | 2.917 | 3.248 |
| One pass; 3 rows, and 5% dropout per neighbor (**shipped**) | 2.861 | 2.910 | 3.262 |

One pass keeps the step time (1.40, 1.43, 1.95 ms against 1.40, 1.37, 1.54 ms, alternating, on busy
cores). With 2 rows the fallback is 0.5% behind `local`, which is the limit. On PEMS the joint error
did not change (PEMS08 12.80 against 12.81, PEMS04 17.56 in both), and the gain over the stronger
control fell. A cost: a forecast now reruns most of the head when one neighbor's embedding changes.

## Other attempts (loop; change of joint MAE in percent, each alone)

| On 4e4b3a6 | METR-LA | PEMS08 |
|---|---|---|
| Every width doubled (1.7 times the CPU time) | -0.6 | |
| Width 48, hidden width 32 / hidden width 96 | -0.2 / -0.2 | |
| Outputs as learned weights of persistence, profile, analog days and trend | +0.1 | -0.2 |
| Raw features into layer 3 | 0.0 | |
| Attention at 4 times the learning rate | -0.1 | +0.2 |
| Full-rank attention logits | -0.1 | +0.4 |
| Received embeddings times 3 | 0.0 | |
| Encoder twice as wide, at 4 times the learning rate | 0.0 | |
| 8 slots of 4 channels | +0.3 | +0.1 |
| 32 slots of 1 channel, no pooling | -0.2 | |
| Joint loss weight 2, less dropout (the fallback loses 0.5) | -0.2 | |

On the shipped design and METR-LA, these stayed within 0.1%: 8 attention heads, a flatter road prior,
attention rank 16, encoder width 16, saturation at 4, a final layer of 48, and noise on received
embeddings. Doubling the head's widths gains 0.5% for 1.9 times the CPU time, which the region's
core budget does not allow. It would still not reach 2.95.

## What the data holds

The shipped design with 16 times the bytes and no pooling (8 channels for every single detector),
as the gap between joint and fallback:

| Shipped / unlimited | All | Sudden change | Feed outage |
|---|---|---|---|
| PEMS04 | 0.5 / 0.8% | 0.9 / 1.4% | 4.4 / 5.4% |
| PEMS08 | 0.4 / 0.4% | 0.6 / 1.3% | 2.7 / 4.6% |
| METR-LA | 1.7 / 2.3% | 5.3 / 8.1% | 14.1 / 17.4% |

To rule out the network itself, `experiments/boosted_trees.py` gives LightGBM the raw readings of
every site. At 30 minutes it gains 0.2% (PEMS04), -0.2% (PEMS08) and 0.5% (METR-LA) over the same
trees with one site's readings, and 3.7%, 1.3% and 15.2% in an outage. It is frozen and less
accurate than our model, so it is a second opinion, not a bound.

## A partial weight for a short history

Ignoring a neighbor under 65% coverage wasted its first two to three weeks. Its weight is now
proportional to its coverage, and a sender scales its values by how many similar days its profile
has. With all three neighbors losing everything (`--reset --later-updates 14000`), joint beats the
fallback by 0.1% over the next 12 days of PEMS08 and 0.7% over 24 days of METR-LA (1.7% and 10.8% in an
outage). The worst single days lose 1.2% and 0.9%.
