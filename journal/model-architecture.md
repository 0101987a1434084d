# How neighbors enter the model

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
| + raw features, less weight decay in fusion, 15% outage rows (**shipped**) | | 2.905 | 2.962 | 3.338 |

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
| Under 65% (**shipped**) | equal over 24 days (METR-LA; PEMS08 not rerun) |

The rule is relative, so sites that start together use each other as soon as they have profiles.
The cost: a newcomer without history contributes nothing for two to three weeks.
