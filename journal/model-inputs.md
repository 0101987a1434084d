# Model inputs

This entry describes release 0.3.0; model-pretraining.md has the present design.

## Problem

The starting design was about 3% above the error targets, and neighbors were known to give under
1.5%. The rest had to come from what a detector knows about itself.

## Method

All figures in the four `model-*.md` entries are MAE on the middle 20%, interleaved ownership, mean
over horizons, one seed. Differences under about 0.3% on PEMS08 and 0.15% on METR-LA are probably
noise. They come from three harnesses:

- **probe**: a frozen per-detector MLP on precomputed features (throwaway script);
- **loop**: `SiteModel` in lockstep without quantization, 4,000 updates and 4,000 more while
  walking forward, unless stated (throwaway script);
- **backtest**: `splitcast evaluate --span middle --initial-updates 12000 --updates-per-hour 24`.

## Features, each added alone (probe; change of MAE in percent)

| | PEMS08 | PEMS04 | METR-LA | Kept |
|---|---|---|---|---|
| Yesterday at the same times | -0.9 | +0.2 | +0.1 | |
| Same-weekday profile, smoothed | -2.0 | -0.7 | -0.3 | |
| Last week, unsmoothed | -8.3 | -1.6 | +0.1 | |
| Analog days: weekly lags, smoothed | -5.4 | -1.5 | -0.3 | |
| Analog days: weekly lags | -9.0 | -2.2 | -0.2 | |
| Analog days: weekly lags and the last 2 days | -9.6 | -2.3 | -0.7 | as lags 1, 7, 14, 21 |
| Analog days: all 28 | -9.2 | -2.5 | -0.6 | |
| Minimum and maximum of the hour | -0.7 | -0.1 | -0.4 | yes |
| Roughness | -0.9 | -0.1 | -0.2 | yes |
| More trend windows | -0.6 | 0.0 | +0.2 | |
| Multiplicative deviation | -0.5 | 0.0 | -0.1 | |
| Higher time-of-day harmonics | -0.7 | -0.2 | 0.0 | |
| Profile of the spread | -0.2 | -0.3 | +0.5 | |
| Profiles of speed and occupancy | -0.6 | 0.0 | | |
| Robust (reweighted) profile | +2.8 | +4.8 | +8.9 | |

Almost any change gave PEMS08 -0.5 in this probe, removing a feature too, so read that as zero.

**Most of the PEMS gain is an artifact of the data.** In 20% of PEMS08 and 9% of PEMS04, four
consecutive readings equal those of the previous week exactly; we take these for values that the
publisher imputed. Analog days find the copies and predict them almost perfectly. A model that sees
only the last hour cannot, so the comparison with published PEMS figures flatters this one. The
gain on real traffic is nearer METR-LA's 0.7%. The local control has the same features.

## In the full model (loop)

| Change | PEMS08 | METR-LA | Decision |
|---|---|---|---|
| 56 days of history instead of 28 | -1.1 | -0.4 | default from 5-minute intervals up; minute data would need over 30 MB |
| 112 days instead of 56 | +1.2 | +0.7 | no; many rows then fall before the data |
| Profile decays 3% per day | -0.4 | +0.1 | kept |
| Drop the second, recency-weighted profile | -0.7 | -0.5 | dropped |
| 4 analog lags instead of 6 | +0.3 | +0.1 | kept for speed |
| Drop speed and occupancy | +0.3 to +0.5 | | kept, at one byte each |
| Same-weekday weight 4 instead of 2 | +0.3 | +0.3 | no |
| Treat stuck readings as real | -0.8 | -0.1 | no: the score rewards predicting a broken detector's constant |

## Mistakes

- The robust profile weighted each day by its distance from a profile that contained the label.
  With all features together the network exploited this, and the error rose by 7-47%.
- The long trend had the same leak: yesterday's deviation was measured against a profile that
  contained today. A unit test found it. Trends now use a profile of earlier days only.
- Training ended the trends where a simulated outage began, but serving ended them at the origin.
  The loop shared the training path and hid this. The backtest, which really withholds readings,
  did not. Fixing it lowered the PEMS08 outage error from 17.93 to 17.13.

## Later attempts

`experiments/lockstep_backtest.py` with `experiments/model_trials.patch`; change of joint MAE in percent.

| | METR-LA | PEMS08 |
|---|---|---|
| Later days weigh 0.3 in a training row's profile | +0.1 | 0.0 |
| ... 0.01 | +0.3 | +0.4 |
| Profile as a power mean, nearer the median: exponent 3 / 8 | 0.0 / +0.2 | 0.0 / |
| 84 days of history instead of 56 (shipped design) | 0.0 | |

We expected the first two to gain, because a served profile has no later days and a leave-one-out
mean can reveal the label. The noisier profile costs more than that.

## A site without history

With one day of readings, the profile is that day, and a Sunday predicts a Monday badly. The
baseline now moves from an extrapolation of the recent readings to the profile as similar days
accumulate. MAE over a new site's first two days (backtest at 4e4b3a6, 48 updates per hour, two
start days):

| | Served | Persistence |
|---|---|---|
| PEMS04 | 27.7, 28.0 | 35.9, 35.8 |
| PEMS08 | 22.6, 22.5 | 27.0, 28.3 |
| METR-LA | 3.65, 3.74 | 3.85, 4.10 |

An hour of zeros where the profile expects traffic now counts as missing in inputs, labels and
profiles. The public data has no zeros, so only unit tests cover this.
