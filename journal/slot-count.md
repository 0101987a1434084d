# Few trained slots against frozen correlated groups

State: experiment, on commit d32a44a2. Except [in the product's engine](#in-the-products-engine), **every figure comes from the cheap protocol** of
[Slots with dead detectors](slots-with-dead-detectors.md), which also defines leakage and has the errors under `faulty`.

## Problem
An edge carries 16 slots of 6 channels, and the returned gradients add next to nothing. A probe suggested that 4 slots do as well if the gradients
choose their detectors. The wire format has to know which slot counts and widths to allow.

## Options
- **Correlated groups** are a partition of equal sizes that maximizes the correlation of the deviations within groups. The sender computes it from its own readings.
- **Trained pooling** starts from those groups. A slot is a softmax over the sender's live detectors, with no weight above 1/3. The expectations stay on the initial groups.

Error is percent below today's on clean data. Cells are METR-LA / AMSTERDAM / PEMS04, on the last span, as means of seeds 0 to 2. Seeds differ from their mean by at most 0.15.
Bytes are computed for today's encoding: a row is 6 bytes per slot and 4 more, and a frame with all three messages is 143 bytes and 5 rows.

| Design | Slots | Error | Leakage: clean | ... colluding | Row; frame |
|---|---|---|---|---|---|
| `local` | 0 | -1.20 / -1.65 / -0.21 | | | |
| Today | 16 | 0 | 11.4 / 14.7 / 17.8 | The same | 100; 643 |
| Correlated groups of 6 | 8 | 0.05 / -0.24 / -0.02 | 5.8 / 6.8 / 9.7 | The same | 52; 403 |
| Correlated groups of 8 | 6 | -0.13 / -0.40 / -0.03 | 4.3 / 1.8 / 7.4 | The same | 40; 343 |
| ... without gradients | 6 | -0.15 / -0.38 / -0.02 | | | |
| 4 correlated groups, without gradients | 4 | -0.46 / -0.62 / -0.06 | 1.3 / 0.2 / 4.6 | The same | 28; 283 |
| Trained per edge | 4 | -0.10 / -0.35 / -0.01 | 2.8 / -2.9 / 4.9 | 10.0 / 5.3 / 19.2 | 28; 283 |
| Trained, the same for all edges | 4 | -0.13 / -0.27 / - | 3.5 / 0.4 / 4.6 | The same | 28; 283 |

The last row's leakage is that of the weights trained on `faulty`. That design was added after I had seen the last span.

| Further options, middle span, seed 0 | METR-LA | AMSTERDAM | PEMS04 |
|---|---|---|---|
| Today without gradients | -0.03 | -0.23 | |
| Correlated groups of 3 (16 slots) | 0.06 | 0.10 | |
| Correlated groups of 6: with; without gradients | -0.12; -0.14 | 0.17; -0.10 | -0.03 |
| ... without the 4 expectations | -0.16 | | -0.08 |
| ... and with 1 learned channel | -0.40 | | |
| 4 correlated groups: with; without gradients | -0.50; -0.53 | -0.07; -0.23 | |
| 4 trained per edge: weights up to 1/3; up to 1/6 | -0.04; -0.13 | -0.04 | |
| 8 trained per edge: the same | 0.12; 0.02 | | |
| Single detectors | 0.28 | | |

## Findings
- **Gradients help when they choose the pooling.** With 4 slots they gain 0.36, 0.27 and 0.05%. Training only the encoder gains between -0.02 and 0.27%. The probe's 0.6% did not recur.
- Four trained slots match about 6 frozen ones, and not quite today's 16. They cost 44% of today's frame.
- Pooling per edge gives every neighbor other equations, so colluding neighbors learn more than today on PEMS04. One pooling for all edges has no such effect.
- Correlated groups must not be recomputed for rows that were already sent: that raised the leakage of groups of 6 from 9.7 to 31.6 on PEMS04. Four snapshots of a trained pooling raised it from 4.6 to 8.7.
  A neighbor that keeps more snapshots may learn more.

## In the product's engine
[trained_pooling.py](experiments/trained_pooling.py) sends 4 slots per edge, each a weighted mean of the edge's 16 slots. It ran on commit 72c4db46, with the weights A of [faulty-fleets.md](faulty-fleets.md).

- **Correlated** has 4 frozen sets of 4 slots, chosen by their correlations. **Trained** starts from those, and the returned gradients train a softmax over all 16 slots, per edge.
- A past time is sent again under other weights, which gives a neighbor a linear system. Its unknowns are the 16 slots that the product sends anyway, so solving it reveals no more than they do.
  Weights per detector would make the detectors the unknowns, and cannot be combined with the [pool ledger](pool-ledger.md).

Errors are those of that entry's walk-forward protocol under `faulty`, with 6,000 first updates and one seed. The full `evaluate` runs were started, and ended for lack of CPUs.
Leakage is from `measure_leakage` on METR-LA's whole site, with 14 days and 3,000 updates: the percentage of the unaided MAE that each attack removes. Bytes are computed from the row format.

| Design | METR-LA: all (dead) | AMSTERDAM | Leakage: no known readings; a known day; known encoder | Bytes of an embedding row; a gradient row |
|---|---|---|---|---|
| **16 slots, shipped** | 3.1516 (3.5607) | 4.4186 (4.7101) | 3.2; 2.9; 1.8 | 100; 34 |
| Correlated | 3.1616 (3.5820) | 4.4128 (4.6983) | 1.9; 2.4; 1.1 | 28; 10 |
| Trained | 3.1574 (3.5748) | 4.4152 (4.6990) | 1.7; 1.9; 1.1 | 28; 10 |

**Training the pooling adds 0.13% on METR-LA and loses 0.05% on AMSTERDAM, so the gradients do not earn their bytes here.** All three rows also return gradients to the encoder.
These attacks average the versions of a row, and do not solve the system above, so the trained design's leakage lies between its row and the first.

The 16 slots stay: they have the lowest mean error, by 0.05%, and the other designs are unmeasured on clean data, on flows and for new members. Four frozen correlated sets are the better next step, if an edge's
bytes or leakage must fall. The receiver then needs the sets, which this experiment grants it.

## Recommendation before that trial
Use 4 slots with one trained pooling per sender. It is the tested design with the lowest error under `faulty` among those that leak less than today in every scenario but late and simulated.
On clean AMSTERDAM it costs more than the 0.2% allowed, at least with weights that were pretrained on groups of 3. Pretrain with trained pooling before deciding that.

For the wire:
- Let an edge state its slot count, from 1 to 16, with 4 as the default. All these sites have about 50 detectors, and a larger one may need more.
- Keep 6 channels of one byte per slot. The second learned channel is worth 0.24% on METR-LA. A mature site hardly needs the expectations, but new members, which use them, were not measured. Neither were more than 2 learned channels.
- A gradient needs only the 2 learned channels: 12 bytes per row with 4 slots, and 251 per frame.
- A receiver can no longer derive a slot's detectors from the manifest. Here its road distances came from the sender's pooling weights, so those must be sent when they change, or the receiver must rely on
  measured correlations alone, which is unmeasured. The attack assumes that the weights are known.
