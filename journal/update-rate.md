# What the error gains from the update rate

## Problem

A live site makes 7,200 updates an hour, and the published accuracy is from backtests with 48. Nobody knew what the other 7,152 are worth, or
what a site on a small device would lose with fewer.

## Measurement

`experiments/step_record/lockstep.py DATA/PEMS08 flow rates 48 900 7200`, with the model of commit 5d818148. One site with two neighbors trains on 12,000
batches of 28 days of history, and then walks through the next week. At 7,200 it uses each batch 8 times, as a live site does. The neighbors' encoders are fixed,
and every third origin is scored. The mean absolute error, in vehicles per 5 minutes:

| Updates an hour | The week | In an outage | Day 1 | Day 2 | Day 3 | Day 4 | Day 5 | Day 6 | Day 7 |
|---|---|---|---|---|---|---|---|---|---|
| 48 | 12.998 | 15.947 | 12.23 | 13.71 | 12.59 | 13.02 | 13.61 | 13.24 | 12.60 |
| 900 | 12.963 | 15.807 | 12.22 | 13.58 | 12.54 | 13.02 | 13.55 | 13.18 | 12.66 |
| 7,200 | 12.972 | 15.895 | 12.22 | 13.63 | 12.55 | 12.98 | 13.56 | 13.24 | 12.64 |

Against 48 updates an hour, 900 gain 0.27% and 7,200 gain 0.20%. Both have the same distinct batches, so using each 8 times gains nothing. In an outage
the gains are 0.9% and 0.3%, where [runs differ by 0.3%](step-record.md) anyway. The gain does not grow over the week. That is what the
[update budget](model-training-policy.md) intends: the sum of the learning rates follows the data, so more updates are only smaller ones.
This is one site, one data set and one seed. We first started the same runs with the whole engine, which would have needed 90 CPU minutes for the live rate alone.

## The setting

`uses_per_batch` lowers the updates to 3,600, 1,800 or 900 an hour. A neighbor needs three things of a site:

| The neighbor needs | With fewer uses |
|---|---|
| A live embedding of every step | Every step is still saved, sent and served. |
| A training embedding of every batch that it uses | They are sent in every step. [Shedding](overload-control.md) omits them, so it could not serve as this setting. |
| That the site's encoder learns from its gradients | One gradient of each batch is applied, at the rate of all its uses. Where an edge has only one per batch, the step in which it arrives updates the encoder. |

The site trains in the last cycles of a set, because by then every edge with one gradient per batch has had its turn to send. A longer step period was
not an option, since the whole region shares it. Fewer than 900 would skip batches, and so some of a neighbor's gradients, and would save little more.

The worker's CPU time per step, for 10 sites with each value at the same time on a busy machine: 4.45, 4.51 and 4.41 ms with 8 uses, and 2.81, 2.91 and 2.83 ms with 1.
What remains are the exchange, the saved step, the preparation of the batches and the minute's readings. The default stays 8 only because the service level demands 2 updates a second.
