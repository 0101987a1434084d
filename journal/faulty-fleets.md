# Training for dead and late detectors

## Problem
Under `evaluate --case faulty`, the error was only 0.56% below that of 0.6.0 (1.2% at dead detectors), and the 80% interval covered 83 to 90% at dead detectors.
A dead detector has no labels. In the rows in which it has labels it also has readings, so a site never trained on the one situation in which it had to forecast it.
Pretraining hid detectors only within a row: their correlations and most of their earlier days stayed complete, and only 8% of the feeds were late.

## Protocol for tuning
[experiments/walk_forward.py](experiments/walk_forward.py) runs the product's engine on the middle span with seed 0: 3,000 updates, and then 8 before each of 400 origins. It takes 3 CPU minutes,
against 20 to 35 for `evaluate`. It calibrates the interval less, so its coverage is 1 to 2 points higher. Cells are the MAE of all (dead) detectors. Each is one run.

## At the site
These runs have fixed groups and the earlier weights.

| Training rows | METR-LA | AMSTERDAM |
|---|---|---|
| As before | 3.2056 (3.7004) | 4.4603 (4.8264) |
| 90% are as late as the site's feed is now | 3.2034 (3.6994) | 4.4592 (4.8290) |
| ... and 50% hide the detectors that are dead now | 3.1897 (3.6604) | 4.4527 (4.8087) |
| ... **80% hide them** | 3.1856 (3.6468) | |
| ... and also lack the earlier days that those lack now | 3.1873 (3.6509) | |

- I expected most from the lateness, since two thirds of the sites are always late and only 7% of their rows were. It gained under 0.1%, and is not shipped.
- **Hiding the detectors that are dead now gains 0.4 to 1.4% on them,** and costs the live ones nothing. Hiding random ones had gained nothing (slots-with-dead-detectors.md).
  The likely reason is that a detector's own terms now specialize on its present state. The shipped share is 75% of the rows without a simulated outage.
- The embeddings and the correlations come from the unchanged row, so a neighbor gets no second version of it. The price is a second `build_inputs` for such a row.
  A block without a dead detector that has labels pays only one read of 8 bins.

## Pretraining
Half of the episodes now have dead spans of 3 hours to 40 days, which also thin the earlier days and the correlations, and 45% late feeds. Slots are the product's merged pools, then of 6.
The live channels are rounded as on the wire. 5% of the rows of speeds get a queue that grows upstream, half of them into an outage. A new site can be in a long outage,
estimates its levels from one row alone, and has congestion labels by the true free-flow speed. The encoder is not trained, so the sent bytes start as they did.

**No GPU could be started in four tries.** [gpu_fine_tuning.patch](experiments/gpu_fine_tuning.patch) adds `python -m pretraining fine-tune`, in which JAX traces the NumPy network, loss and optimizer,
and samples each drawn example several times. Its code ran for 10 updates on a CPU, and never on a GPU. By arithmetic, 8 minutes there train on 50 times the rows below.

On CPUs, the command of the model card ran with 100 updates of warm-up, and was ended after 1,800 of its 3,200 updates: 18 million rows in one core-hour, for `joint` and `local` together.
**A** is the mean of the weights after 1,200, 1,400, 1,600 and 1,800 updates. **The shipped weights are 3/4 of A and 1/4 of the earlier ones.**

| With merged pools of 6 and hidden detectors | Earlier weights | A | Shipped |
|---|---|---|---|
| METR-LA, `faulty` | 3.1821 (3.6297) | 3.1590 (3.5862)* | |
| ... after 6,000 updates | | 3.1516 (3.5607) | 3.1552 (3.5681) |
| METR-LA, clean: all; congested | 2.8445; 7.103 | 2.8414; 7.077* | |
| AMSTERDAM, clean | 3.9687; 14.506 | 3.9816; 14.556 | 3.9768; 14.533 |
| PEMS08, clean | 15.972; 27.59 | 15.993; 27.71 | Not run |
| PEMS08, a site with 15 minutes; 1 hour; 6 hours of history | 20.86; 20.17; 20.60 | 20.23; 19.70; 20.17 | |

\* The mean of three checkpoints up to 1,400 updates.

A cost more than 0.2% on clean AMSTERDAM. It also forecast 2.6 vehicles for a new detector that had counted 2, 0 and 1, where a test allows under 2.5. The earlier weights have 2.2, and the shipped ones 2.44.

A gradient takes 92 µs per row with 2 points in time per batch and 65 with 4, so a batch now has 4. PyTorch took 77, and 73 with bfloat16 matrix instructions.

## The last span
The protocol above, on the last span with seed 0, run once after all choices. 0.6.0's model is its weights on commit 4444bc7d, with the reliability check off. [docs/accuracy.md](../docs/accuracy.md#dead-detectors-and-late-feeds) has the full backtests.

| `faulty` | METR-LA | AMSTERDAM | PEMS04 | PEMS08 |
|---|---|---|---|---|
| 0.6.0's model | 3.3065 (3.6805) | 3.8573 (3.8191) | 21.440 (24.687) | 21.700 (30.154) |
| `local` | 3.3085 (3.6534) | 3.8658 (3.7806) | 21.210 (24.118) | 21.550 (29.795) |
| `joint` | 3.2686 (3.5754) | 3.8196 (3.7147) | 21.191 (24.084) | 21.492 (29.661) |

The interval is still too wide at AMSTERDAM's dead detectors. Its calibration sees only live ones, and `compute_interval_factors` widens it where earlier days are few; neither was tested as the cause.

## The three wrong forecasts
All three tests still fail.

| | Earlier weights | Shipped | The test needs |
|---|---|---|---|
| FC22: forecast in an outage beside halved counts, as a share of the truth | 0.69 | 0.62 | 0.9 |
| ... beside traffic that has really halved | 0.65 | 0.62 | |
| FC26: probability of the neighbor's queue | 0.001 | 0.002 | 0.5 |
| ... if 3 detectors are in that queue | 0.008 | 0.019 | |
| FC28: probability in a new site's jam | 0.0005 | 0.002 | 0.5 |
| ... real sites with 1 hour of history: Brier score on METR-LA; PEMS08 | 0.0677; 0.0162 | 0.0548; 0.0147 | |
| ... their worst calibration gap, in points | 48; 1 | 37; 1 | |

- FC22's two inputs give the same forecast, as they must: the embeddings do not differ. Only the sender could tell them apart.
- In FC26, one detector at 5% of its speed moves its slot's first channel to -0.23, where free-flowing slots have 0.02 to 0.52. The added queues cannot teach what the channel does not carry.
  The next trial is to train the encoder with them, which needs a GPU and a new measurement of leakage.
- FC28 improved on real jams ([script](experiments/new_site_congestion.py)); A has 0.0487 and 0.0141. The test's jam is as smooth as free flow, and every input is relative to the site's own speeds.
- The network alone still covers only 63% in a new site's long outage, so `compute_interval_factors` stays.

## Next
1. Fine-tune for longer. The gains above come from 1% of the rows of the first pretraining, with pools of 6 instead of 7.
2. Normalize the attention over the live sources only, and give a dead detector the day distances of its live neighbors. Both need a long fine-tuning, and are unmeasured.
