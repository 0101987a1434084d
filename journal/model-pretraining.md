# A pretrained split model

This entry replaces the design of model-architecture.md, model-inputs.md and model-speed.md, whose
experiments run only on release 0.3.0.

## Problem

In 0.3.0 a new member gained nothing from its neighbors, and a site alone beat `joint` on three of seven
networks by averaging with trees. A throwaway probe showed that frozen pretrained weights came close to
the trained product.

## Method

`experiments/pretrained_lockstep.py`: the middle span, interleaved ownership, one seed, every fifth
origin, labels that do not repeat a week. Figures are the change of MAE from 0.3.0 on the same labels, in
percent; lower is better. Differences under about 0.2 are noise. The final figures, from the real
backtest on the last span, are in accuracy.md. Pretraining used no scored network, so one file serves all.

## Design, and why

- **Embeddings have a fixed part.** Four channels are the profile's relative changes, and have no weights.
  Only two are learned, as in 0.3.0, and only those get gradients. That keeps what leaks about today's
  readings at the old level, and keeps the meaning steady for the frozen member.
- **Correlations are measured, not learned.** Sums of products over the training rows give each member
  pair features, so the frozen one adapts to a site without an update.
- **Outputs are gates on bases** (recent deviation, persistence, learned profiles). A closure is 13 units
  from the profile, which a bounded network cannot reach by adding a correction.
- **The ramp of a neighbor's weight is gone,** and with it the reset of a replaced neighbor: a site that
  lost its weights restarts from the same pretrained ones.

## Pretraining rounds (no update at the site; frozen member / mean of both)

| Run | PEMS04 | PEMS08 | METR-LA | LUZERN |
|---|---|---|---|---|
| 4,000 steps on 4 processes; single far bins | +0.3 / +0.2 | -0.6 / -0.7 | +2.4 / +2.6 | +1.0 / +0.8 |
| ... rate 0.007 instead of 0.003 | +0.4 / +0.2 | -0.3 / -0.5 | +3.3 / +3.0 | +1.2 / +0.9 |
| Hourly means for the far past; a second mixing layer | +0.3 / 0.0 | -0.7 / -0.8 | +2.4 / +2.8 | +1.1 / +0.7 |
| ... rate 0.0013 | +0.3 / +0.3 | -0.5 / -0.4 | +3.2 / +3.7 | +1.3 / +1.0 |
| ... 5 episodes of 2 rows instead of 3 of 4 | +0.4 / +0.2 | -0.4 / -0.4 | +2.7 / +2.9 | +1.7 / +1.6 |
| Undeclared holidays, clock changes, timetables, block-wide day distances; 1.5 times the rows | +0.3 / 0.0 | -0.4 / -0.8 | +2.2 / +2.6 | +0.2 / 0.0 |
| ... frozen width 144 instead of 96, rate 0.005 | +0.3 / 0.0 | -0.4 / -0.7 | +2.3 / +2.3 | +0.5 / +0.4 |
| ... width 96, covariates hidden at the site | 0.0 / 0.0 | -0.9 / -1.0 | | |

- Hourly means did nothing for a live feed. They cut the outage error from +5.3 to +1.7 on PEMS08 and from
  +2.6 to +1.0 on PEMS04, because the 6-hour outage had left two noisy bins.
- **Covariates in pretraining hurt.** Only Portland and the simulation have them, so they identified the
  network instead of describing traffic. They are now absent from pretraining, and only the online member
  learns them. The simulated motorways were written mainly to teach them; their own gain is unmeasured.

With 1,500 updates at the site, five times the pretraining (shipped: 15,000 steps, 6 processes) gave:

| Served | PEMS04 | PEMS08 | METR-LA | LUZERN | AMSTERDAM |
|---|---|---|---|---|---|
| Short pretraining | -0.5 | -1.2 | +1.6 | -0.9 | |
| Shipped | -1.0 | -1.7 | +0.5 | -1.5 | -1.0 |
| Shipped, fallback | -0.8 | -1.5 | +1.5 | -1.2 | +0.9 |
| `local` weights, alone | -0.9 | -1.7 | +1.5 | -1.3 | +0.7 |
| New member: shipped / `local` | -15.2 / -11.4 | -21.4 / -17.4 | | -13.9 / -9.0 | |

Pretraining had not converged; it was limited by CPU time. Most of a new member's gain comes from the
pretrained weights, which `local` has too. Neighbors add 4 to 5 points.

## The online member (short pretraining; served, or the online member alone in brackets)

| | METR-LA | PEMS08 | LUZERN |
|---|---|---|---|
| First design, 11,000-18,000 updates, rate 0.002 | +1.6 | -0.4 | +0.3 |
| ... without per-detector terms | +1.8 | -0.4 | +0.4 |
| ... rate 0.0006 / 0.0002 | +0.8 / +0.9 | -0.9 / -0.9 | -1.4 / -1.2 |
| Shipped design, 19,000-33,000 updates, rate 0.0003 | 0.0 (+0.3) | -1.6 (-0.2) | -2.1 (-1.8) |
| ... decay toward the pretrained weights 0.3 instead of 0.02 | | -1.6 (-0.8) | |
| ... no returned gradients | | -1.5 (0.0) | |
| ... half the simulated faults | -0.2; outage 0.8 worse | | |
| ... larger keys, attention every 4 updates | 0.0 | | |
| ... 4 rows per batch | -0.3 | | |
| ... 3.6 times the updates | -0.4 | | |
| ... 112 days of history | | | -2.3; outage 0.4 worse |
| ... **the wide member trained instead of the narrow one** | **-0.8** (-0.6) | | |

Shipped: rate 0.0003, decay 0.08, which lies between the two tried.

On speeds the limit is the online member's capacity, not its samples. Training the wide member gains
0.8 points, but took 45% more CPU in this loop and would write 500 KB per step. That breaks the limit on a
step's cost, so it is not shipped; it is the first thing to try if that limit moves. The frozen member
is 1.5% behind 0.3.0 on speeds, of which we had only about 7 million readings.

We expected the blend's learned weight to matter more. It is within 0.1 of the plain mean on flows, and
0.2 to 0.4 better on METR-LA. In the first version it lost 0.3 on PEMS08: the online member learned to
predict the weeks that the publisher had copied, and so won all the weight. Copied labels now reach
neither training nor the blend. The cost is that the `all` slice of the PEMS sets, which rewards predicting
copies, is worse than 0.3.0's: 12.79 against 12.13 on PEMS08's last span.

## A neighbor at a wrong scale

An independent check doubled every neighbor's feed, which screening cannot tell from traffic. With the
short pretraining the site's error rose 4-7% above its fallback's; **with the shipped weights it rose from
12.3 to 29.1.** Longer pretraining had learned that a level shared by all neighbors is more reliable
than a detector's own noisy reading, and only 1% of its senders were corrupt, all to saturated values.

Pretraining with scaled senders is the better fix, and replaced the following (model-congestion.md). A forecast dropped
a neighbor whose median slot is far from the site's own mean. `experiments/neighbor_disagreement.py`,
error relative to the fallback in percent over six networks and layouts, without updates, when only the
live channels were dropped:

| Limit | Clean, change by the rule | Neighbors x0.5, x1.5, x2 | x0.8, x1.25 |
|---|---|---|---|
| None | | +10 to +65 | +3 to +16 |
| **0.6** | -0.06 to 0.00 | +0.2 to +2.1 | +0.2 to +1.9 |
| 0.45 | -0.04 to +0.17 | the same | +0.2 to +1.2 |
| 0.3 | +0.01 to +0.40 | the same | +0.1 to +1.0 |

The shipped rule compares means and drops the whole neighbor: -0.2 to +1.0 with a wrong scale, and at most
0.04 on clean feeds (four of the cases). A fixed limit failed the test in which a neighbor's traffic differs
widely and leads the site's by 30 minutes: the gain fell from over 10% to 4%. So the limit is also at least 5
times that neighbor's mean disagreement in the training rows. A wrong scale under about 20% passes, and so
does any at a site that sends no live channels.

## Left

- Sudden changes are no better than in 0.3.0. That slice rewards ignoring the newest reading, and the
  loss that minimizes the overall error does not (model-training-policy.md measured the trade).
- A site in an outage follows a region-wide change at its neighbors, but hardly a single incident.
