# Backtests with dead detectors and wrong readings

## The problem

On clean data the model is level with a central one, so the backtest could no longer show a gain. Real fleets have dead detectors, late feeds
and plausible wrong readings. `evaluate --case faulty`, `corrupt` and `distorted` add those to the inputs of every variant, and leave the labels true.

## Choices

| Question | Options | Choice |
|---|---|---|
| How much is faulty | A rate of episodes, or episodes until a share is reached | The share. With episodes of up to 28 days and 60 days of data, a rate gives a different share for each seed. |
| A late feed | Shift the readings in time, or reveal them later | Reveal them later, in the product's history and in each control. The first version still fitted the trees on up to 10 minutes that had not arrived (GF4). |
| Swapped directions | A topology names no directions. | The site's nearest detector without a link, or a random one without coordinates. |
| Kinds that no pretraining may use | An option of `corrupt`, or a case | The case `distorted`, so that a result names it. |
| An outage's readings | Lost, or sent afterwards | Lost. That is the harder case, and needs no second arrival time. |

## The model of 0.6.0

Commit 7075b193 has these cases, and the model and the screening of 0.6.0. These are full runs on PEMS08 with interleaved ownership and seed 0,
scored on the last span. Each figure is the MAE's mean over the horizons.

| Case | `joint`, all labels | `not_repeated` | `congested` | `dead` | `local`, all labels | `local`, `dead` |
|---|---|---|---|---|---|---|
| `mature` | 12.81 | 15.45 | 27.5 | | 12.78 | |
| `faulty` | 19.02 | 21.63 | 31.8 | 27.70 | 19.14 | 28.06 |
| `corrupt` | 22.01 (+72%) | 24.93 (+61%) | 49.7 | | | |
| `distorted` | 18.84 (+47%) | 20.88 (+35%) | 37.8 | | | |

`corrupt` costs more than the 48% of the earlier probe, which had neither swaps nor faults of adjacent detectors. In `faulty`, joining gains
0.7% overall and 1.3% at dead detectors.

Each run took 15 to 19 minutes on four busy cores, so the other data sets and seeds have no full run yet.
