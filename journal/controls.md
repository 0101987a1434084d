# Controls, slices and member cases of the backtest

## Problem
`joint` was compared only with the same network trained alone. A site that averaged that network with
boosted trees beat `joint` on three of seven networks, and the backtest could not score the members
that should gain most: new and small ones. The `profile` control and the `sudden_change` slice came
from the product's own history, so screening or a new profile would have moved both.

## Decisions
| Question | Rejected | Chosen, and why |
|---|---|---|
| Profile, persistence, `sudden_change` | Walk the product's `History` through the span (32-60 s per data set for both spans) | Whole-span arrays of the raw readings with the day weights of 0.3.0 (1-8 s for one span, with speed). METR-LA: profile 4.204 against 4.203, persistence 4.331 against 4.328 (without copied labels against with). |
| A withheld (NaN) forecast | Drop its label | It counts as 0. Otherwise a variant could improve by withholding. |
| When the trees are fitted | Once; a new member then has no data | At the start of the span and whenever the history has doubled. A mature site gets one fit, which favors the network: it trains on. |
| Trees during a late feed or an outage | The healthy model with missing inputs | One model per condition, fitted with those readings hidden |
| A site without readings yet | Steps on an empty history | No step, and no scored origin, before its first reading |
| 3-detector members | Each site in turn cut down to 3 detectors | One stretch of each site becomes a site, in one run. The roads stay connected, and it costs one region instead of one per site. |
| AMSTERDAM | Its own 2 minutes | 5-minute means for every variant, because 0.3.0 refuses 120 s. A mean that ends on an odd minute contains one minute beyond it, for all variants alike. |

## Are the trees a strong rival?
MAE on the last span, interleaved, without copied labels. 0.3.0 is the mean of seeds 0 and 1.

| | PEMS04 | PEMS08 | METR-LA | LUZERN | AMSTERDAM |
|---|---|---|---|---|---|
| 0.3.0 | 19.07 | 15.79 | 2.974 | 7.998 | 3.456 |
| `trees` | 19.38 | 16.21 | 3.100 | 7.918 | 3.530 |

The probe that preceded them scored 3.094 on METR-LA. The trees were not tuned further, and they read
unscreened readings, so on a dirty feed they are a weaker control than `local`.

## Speed of the backtest
The profile of a scored round is nearly all product code: the update 30%, the live inputs of the three
feed conditions 30%, adding readings 15%, forecasts 13%. Packing the checkpoint and the frames is not
among the 40 largest entries, so it stays, and the backtest still runs the production step. The savings
are the baselines above, and no forecasts or late feeds for sites that a case does not score. The
benchmark gives each run one core, since lockstep workers waited 30-45% of the time.
