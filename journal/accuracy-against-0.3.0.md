# The pretrained model against release 0.3.0

Measured independently of the tuning, on the last span, at commit 5d658d9: before the disagreement guard
(`model/disagreement.py`) and later fixes of batches and screening. **Seed 0 only.** A run took 17-31
minutes of one core, and the runs of seeds 1 and 2 did not finish in time. The 0.3.0 MAE rows average
three seeds (interleaved); gains pair seed 0 with seed 0. `experiments/release_forecasts.py` saves the
0.3.0 forecasts, which are scored on the same labels and slices.

| Target | Result (PEMS04, PEMS08, METR-LA, LUZERN, AMSTERDAM) | |
|---|---|---|
| MAE 2% below 0.3.0 | 2.02, 1.89, 0.49, 2.76, 1.60; contiguous 2.08, 1.77, 0.65, 2.62, 2.72 | Met on 2 sets; contiguous on 3 |
| Better than the best local control | 0.24, 0.01, 1.34, -0.08, 1.31 | Missed on PEMS08 and LUZERN; contiguous met on METR-LA only |
| Better than `no_gradient` | -0.02, 0.00, 0.08, 0.04, 0.11 | Significant on METR-LA only |
| New member, flow: 20% below 0.3.0, 8% below `local` | 13.7, 13.6, 15.5; 4.0, 4.0, 6.8 | Missed |
| 7 days: 3% below `local` | 0.08, 0.11, 0.60, -0.06, -0.30 | Missed |
| 3 detectors: 3% below `local` | 0.48, 0.35, 3.03, 1.10, 7.6 | Met on the speed sets only |
| Outage: no worse than `shared_trees` | 0.34, 4.20, -1.95, -3.83, -0.75 | Met on PEMS only |
| Sudden changes: 5% below 0.3.0, and below the profile | -0.5, -0.6, -1.7, -0.9, -3.2; -0.3, 0.4, -6.7, 7.1, -9.9 | Missed: worse than 0.3.0 |
| Interval | 79.9-80.4%; outage 79.5-83.8%; new member 79.1-85.3% | Met, but 55-67% for a new member in an outage |
| Fallback within 0.5% of `local` | At worst -0.28 | Met for mature sites; down to -1.4 (not significant) for small ones |
| At most 1% worse after an upgrade | 2.11, 2.69, -1.12, 2.96, 1.55 | Missed on METR-LA |
| All day within 0.5% | 2 days, 2 sites: PEMS08 -0.11 [-0.30, 0.11], METR-LA 0.00 [-0.33, 0.20] | Met |
| No drift over 14 days at the live rate | 2.4 million steps take over 2 hours | Not run |

The upgrade case starts from the pretrained weights with the full history, as the migration does, and
scores 2 days at 48 updates per hour; a live site trains 150 times as fast. It loads no 0.3.0 checkpoint.

**On all labels, copies included, PEMS08 is 5.4% worse than 0.3.0:** 12.79 against 12.13, and the trees
score 12.48. PEMS04 is 17.16 against 17.25. 0.3.0 and the trees learn to predict the copied weeks.

**Leakage** (PEMS04, 13 cases, 96,000 training samples for both releases). The attack that knows the
encoder has an MAE 0.0 to 10.5% above that against 0.3.0, and at most 1% more exact counts: met. Whole
site 16.72 -> 17.68; 6 moderate counts 1.64 -> 1.81. The linear attack without known readings improved by
up to 3.0% (2 of 3 sporadic, where its exact share rose from 1.9 to 2.4%), probably because the expectation
channels carry a group's daily shape. With interim weights it improved by 5.5% on 3 detectors. The nonlinear
attack is not told the site's own profile, so an attacker who rebuilt it might do better against either release.

## All tables
Gain in percent [95% interval] (seeds), MAE, or coverage per horizon.

| mature, interleaved, last span | PEMS04 | PEMS08 | METR-LA | LUZERN | AMSTERDAM |
|---|---|---|---|---|---|
| `joint` over `0.3.0`, all | +2.02 [1.22,3.09] (1) | +1.89 [1.39,2.37] (1) | +0.49 [0.10,0.85] (1) | +2.76 [1.92,3.70] (1) | +1.60 [0.67,2.44] (1) |
| `joint` over `best_local`, all | +0.24 [0.08,0.40] (1) | +0.01 [-0.05,0.08] (1) | +1.34 [1.15,1.52] (1) | -0.08 [-0.56,0.46] (1) | +1.31 [0.33,2.23] (1) |
| `joint` over `local`, all | +0.24 [0.08,0.40] (1) | +0.01 [-0.05,0.08] (1) | +1.34 [1.15,1.52] (1) | +0.20 [0.07,0.35] (1) | +1.58 [1.04,2.06] (1) |
| `joint` over `no_gradient`, all | -0.02 [-0.08,0.03] (1) | -0.00 [-0.03,0.03] (1) | +0.08 [0.02,0.14] (1) | +0.04 [-0.03,0.12] (1) | +0.11 [-0.08,0.29] (1) |
| `fallback` over `local`, all | -0.04 [-0.21,0.10] (1) | -0.28 [-0.39,-0.17] (1) | +0.11 [-0.04,0.26] (1) | -0.08 [-0.22,0.07] (1) | -0.15 [-0.47,0.14] (1) |
| `joint` over `0.3.0`, sudden_change | -0.49 [-1.37,0.65] (1) | -0.58 [-1.19,0.02] (1) | -1.65 [-2.50,-0.83] (1) | -0.88 [-1.71,-0.06] (1) | -3.24 [-4.54,-1.74] (1) |
| `joint` over `profile`, sudden_change | -0.29 [-7.82,9.32] (1) | +0.38 [-1.88,2.38] (1) | -6.7 [-9.2,-4.2] (1) | +7.1 [0.1,16.7] (1) | -9.9 [-12.4,-7.2] (1) |
| `joint` over `shared_trees`, feed_outage | +0.34 [-2.76,2.37] (1) | +4.20 [3.16,5.26] (1) | -1.95 [-2.73,-1.20] (1) | -3.83 [-7.39,-1.11] (1) | -0.75 [-2.08,0.45] (1) |
| `joint` over `0.3.0`, feed_outage | +0.52 [-0.30,1.45] (1) | +0.84 [-0.33,2.00] (1) | -1.08 [-1.77,-0.37] (1) | +0.29 [-1.27,1.64] (1) | +1.33 [0.09,2.56] (1) |
| `joint`, all | 18.68 | 15.49 | 2.963 | 7.775 | 3.400 |
| `0.3.0`, all | 19.07 | 15.79 | 2.974 | 7.998 | 3.456 |
| `local`, all | 18.72 | 15.49 | 3.003 | 7.790 | 3.455 |
| `fallback`, all | 18.73 | 15.53 | 3.000 | 7.796 | 3.460 |
| `no_gradient`, all | 18.67 | 15.49 | 2.965 | 7.778 | 3.404 |
| `local_mean`, all | 18.85 | 15.68 | 3.013 | 7.769 | 3.446 |
| `trees`, all | 19.38 | 16.21 | 3.100 | 7.918 | 3.530 |
| `shared_trees`, all | 19.27 | 16.18 | 3.065 | 7.874 | 3.493 |
| `profile`, all | 26.08 | 23.02 | 4.204 | 10.45 | 4.995 |
| `persistence`, all | 34.01 | 27.73 | 4.331 | 13.78 | 4.918 |
| `joint`, sudden_change | 70.43 | 53.22 | 16.06 | 22.74 | 26.99 |
| `0.3.0`, sudden_change | 70.03 | 52.91 | 15.75 | 22.58 | 26.18 |
| `trees`, sudden_change | 72.16 | 55.64 | 17.80 | 22.75 | 28.08 |
| `shared_trees`, sudden_change | 71.15 | 55.45 | 17.03 | 22.47 | 27.37 |
| `profile`, sudden_change | 70.22 | 53.43 | 15.05 | 24.48 | 24.56 |
| `joint`, feed_outage | 21.42 | 18.82 | 3.305 | 8.559 | 3.619 |
| `0.3.0`, feed_outage | 21.50 | 18.99 | 3.266 | 8.578 | 3.673 |
| `trees`, feed_outage | 24.05 | 19.92 | 3.759 | 9.099 | 4.118 |
| `shared_trees`, feed_outage | 21.49 | 19.65 | 3.242 | 8.243 | 3.592 |
| `profile`, feed_outage | 26.08 | 23.02 | 4.204 | 10.45 | 4.995 |
| `joint`, speed | 1.688 | 1.585 | 2.963 |  | 3.400 |
| `profile`, speed | 2.566 | 2.256 | 4.204 |  | 4.995 |
| `joint`, coverage_all | 80.0 / 80.0 / 80.0 | 80.0 / 80.1 / 80.1 | 79.9 / 79.9 / 79.9 | 80.1 / 80.1 / 80.1 | 80.4 / 80.2 / 80.0 |
| `joint`, coverage_feed_outage | 80.5 / 80.1 / 80.3 | 82.6 / 82.2 / 82.3 | 80.4 / 79.5 / 79.7 | 81.9 / 81.7 / 81.4 | 83.8 / 82.5 / 82.4 |

| new, interleaved, last span | PEMS04 | PEMS08 | METR-LA | LUZERN | AMSTERDAM |
|---|---|---|---|---|---|
| `joint` over `0.3.0`, all | +13.7 [9.7,20.6] (1) | +13.6 [8.3,22.4] (1) | +10.6 [8.3,12.4] (1) | +15.5 [9.2,21.6] (1) | +6.3 [-0.4,12.7] (1) |
| `joint` over `local`, all | +3.99 [0.50,6.50] (1) | +4.04 [0.88,6.46] (1) | +1.41 [0.55,2.34] (1) | +6.8 [1.9,11.2] (1) | +1.18 [-1.56,3.03] (1) |
| `fallback` over `local`, all | -0.43 [-0.84,0.02] (1) | -0.64 [-1.65,0.16] (1) | +0.03 [-0.99,1.07] (1) | +0.14 [-0.72,0.92] (1) | -0.33 [-3.41,2.76] (1) |
| `joint` over `0.3.0`, sudden_change | +14.2 [11.6,20.5] (1) | +14.3 [12.5,19.0] (1) | +16.1 [11.8,19.1] (1) | +18.5 [6.6,33.0] (1) | +10.1 [-5.8,32.1] (1) |
| `joint` over `0.3.0`, feed_outage | +19.8 [0.8,34.8] (1) | +22.4 [1.3,41.1] (1) | +1.08 [-2.87,10.05] (1) | +28.7 [-1.3,49.5] (1) | -3.28 [-20.39,-0.30] (1) |
| `joint`, all | 23.58 | 18.29 | 3.715 | 9.432 | 1.846 |
| `0.3.0`, all | 27.32 | 21.17 | 4.153 | 11.16 | 1.969 |
| `local`, all | 24.56 | 19.06 | 3.768 | 10.12 | 1.868 |
| `fallback`, all | 24.67 | 19.18 | 3.767 | 10.11 | 1.874 |
| `joint`, sudden_change | 98.48 | 78.44 | 20.46 | 34.46 | 7.012 |
| `0.3.0`, sudden_change | 114.84 | 91.51 | 24.39 | 42.29 | 7.798 |
| `joint`, feed_outage | 70.47 | 60.80 | 11.83 | 24.10 | 18.09 |
| `0.3.0`, feed_outage | 87.85 | 78.31 | 11.96 | 33.81 | 17.52 |
| `joint`, speed | 2.379 | 1.800 | 3.715 |  | 1.846 |
| `joint`, coverage_all | 80.0 / 80.2 / 79.9 | 81.0 / 81.3 / 81.4 | 80.4 / 80.2 / 79.8 | 79.8 / 79.6 / 79.1 | 85.3 / 84.7 / 84.5 |
| `joint`, coverage_feed_outage | 55.0 / 56.1 / 60.5 | 54.8 / 56.1 / 59.9 | 58.8 / 59.7 / 63.0 | 58.9 / 59.5 / 61.6 | 66.2 / 64.8 / 66.7 |

| week, interleaved, last span | PEMS04 | PEMS08 | METR-LA | LUZERN | AMSTERDAM |
|---|---|---|---|---|---|
| `joint` over `local`, all | +0.08 [0.05,0.12] (1) | +0.11 [-0.09,0.30] (1) | +0.60 [0.36,0.80] (1) | -0.06 [-0.35,0.19] (1) | -0.30 [-2.92,1.37] (1) |
| `fallback` over `local`, all | -0.16 [-0.26,-0.04] (1) | +0.10 [-0.02,0.22] (1) | -0.29 [-0.71,0.07] (1) | -0.20 [-0.42,0.04] (1) | -1.12 [-2.91,0.42] (1) |
| `joint`, all | 19.53 | 15.42 | 3.217 | 7.457 | 1.675 |
| `local`, all | 19.55 | 15.44 | 3.237 | 7.453 | 1.670 |
| `fallback`, all | 19.58 | 15.42 | 3.246 | 7.468 | 1.689 |
| `joint`, sudden_change | 69.88 | 51.90 | 16.81 | 21.09 | 8.136 |
| `joint`, feed_outage | 21.33 | 18.67 | 3.609 | 7.750 | 2.021 |
| `joint`, speed | 1.877 | 1.757 | 3.217 |  | 1.675 |
| `joint`, coverage_all | 79.4 / 79.5 / 79.5 | 80.0 / 80.2 / 80.1 | 80.7 / 80.7 / 80.5 | 79.9 / 79.8 / 79.8 | 84.9 / 83.9 / 83.1 |
| `joint`, coverage_feed_outage | 80.9 / 80.7 / 80.7 | 82.3 / 81.9 / 82.4 | 80.5 / 79.7 / 80.0 | 83.9 / 82.8 / 83.3 | 83.5 / 82.1 / 81.4 |

| small, interleaved, last span | PEMS04 | PEMS08 | METR-LA | LUZERN | AMSTERDAM |
|---|---|---|---|---|---|
| `joint` over `local`, all | +0.48 [0.32,0.63] (1) | +0.35 [-0.02,0.73] (1) | +3.03 [1.77,3.99] (1) | +1.10 [0.38,1.82] (1) | +7.6 [4.9,10.5] (1) |
| `fallback` over `local`, all | +0.05 [-0.15,0.21] (1) | +0.09 [-0.39,0.53] (1) | -0.16 [-1.44,1.42] (1) | +0.24 [-0.40,0.85] (1) | -1.40 [-5.59,1.84] (1) |
| `joint`, all | 18.97 | 14.68 | 3.177 | 8.804 | 4.377 |
| `local`, all | 19.06 | 14.73 | 3.276 | 8.902 | 4.739 |
| `fallback`, all | 19.05 | 14.72 | 3.282 | 8.881 | 4.806 |
| `joint`, sudden_change | 69.65 | 51.52 | 19.40 | 28.28 | 27.67 |
| `joint`, feed_outage | 20.20 | 17.89 | 3.564 | 11.05 | 4.650 |
| `joint`, speed | 1.746 | 1.033 | 3.177 |  | 4.377 |
| `joint`, coverage_all | 79.5 / 79.6 / 79.6 | 79.9 / 80.1 / 80.0 | 80.3 / 80.2 / 80.2 | 80.1 / 80.0 / 79.9 | 81.5 / 80.9 / 80.4 |
| `joint`, coverage_feed_outage | 80.4 / 80.5 / 80.8 | 79.0 / 78.9 / 79.9 | 80.7 / 80.7 / 81.1 | 79.4 / 80.0 / 80.0 | 84.8 / 84.9 / 84.1 |

| upgraded, interleaved, last span | PEMS04 | PEMS08 | METR-LA | LUZERN | AMSTERDAM |
|---|---|---|---|---|---|
| `joint` over `0.3.0`, all | +2.11 [0.81,5.34] (1) | +2.69 [1.73,3.53] (1) | -1.12 [-2.58,0.67] (1) | +2.96 [1.22,4.92] (1) | +1.55 [0.60,2.54] (1) |
| `joint` over `0.3.0`, sudden_change | -1.25 [-3.14,3.41] (1) | -1.17 [-2.90,0.25] (1) | -4.69 [-7.02,-0.49] (1) | -1.44 [-7.20,1.68] (1) | -1.59 [-5.86,5.55] (1) |
| `joint` over `0.3.0`, feed_outage | +2.37 [0.56,5.87] (1) | +2.18 [-0.05,4.02] (1) | -1.63 [-3.84,0.23] (1) | +5.9 [1.5,10.3] (1) | +2.72 [-0.21,3.97] (1) |
| `joint`, all | 18.05 | 15.43 | 3.069 | 7.304 | 1.805 |
| `0.3.0`, all | 18.44 | 15.85 | 3.035 | 7.526 | 1.834 |
| `fallback`, all | 18.13 | 15.43 | 3.090 | 7.337 | 1.812 |
| `joint`, sudden_change | 68.26 | 51.17 | 15.43 | 22.19 | 13.24 |
| `0.3.0`, sudden_change | 67.41 | 50.58 | 14.74 | 21.87 | 13.04 |
| `joint`, feed_outage | 20.37 | 19.63 | 3.394 | 7.563 | 1.845 |
| `0.3.0`, feed_outage | 20.87 | 20.07 | 3.340 | 8.037 | 1.896 |
| `joint`, speed | 1.392 | 1.442 | 3.069 |  | 1.805 |
| `joint`, coverage_all | 79.5 / 79.8 / 79.9 | 79.1 / 79.4 / 79.5 | 80.6 / 80.7 / 80.8 | 79.4 / 79.5 / 79.9 | 86.4 / 86.4 / 86.7 |
| `joint`, coverage_feed_outage | 79.3 / 79.6 / 79.7 | 80.9 / 80.5 / 80.7 | 80.3 / 79.6 / 80.4 | 84.8 / 83.9 / 83.4 | 89.9 / 88.7 / 89.0 |

| mature, contiguous, last span | PEMS04 | PEMS08 | METR-LA | LUZERN | AMSTERDAM |
|---|---|---|---|---|---|
| `joint` over `0.3.0`, all | +2.08 [1.30,3.19] (1) | +1.77 [1.28,2.19] (1) | +0.65 [0.28,1.02] (1) | +2.62 [1.90,3.39] (1) | +2.72 [1.69,3.64] (1) |
| `joint` over `best_local`, all | +0.15 [-0.01,0.32] (1) | -0.01 [-0.09,0.07] (1) | +0.56 [0.41,0.70] (1) | -0.09 [-0.57,0.41] (1) | +0.38 [-0.49,1.14] (1) |
| `joint` over `local`, all | +0.15 [-0.01,0.32] (1) | -0.01 [-0.09,0.07] (1) | +0.56 [0.41,0.70] (1) | +0.23 [0.03,0.43] (1) | +0.65 [0.19,1.09] (1) |
| `fallback` over `local`, all | -0.09 [-0.26,0.05] (1) | -0.25 [-0.38,-0.14] (1) | +0.03 [-0.18,0.21] (1) | -0.08 [-0.21,0.05] (1) | -0.28 [-0.74,0.24] (1) |
| `joint` over `0.3.0`, sudden_change | -0.73 [-1.61,0.36] (1) | -0.25 [-0.85,0.33] (1) | -1.65 [-2.31,-1.05] (1) | -1.32 [-2.33,-0.40] (1) | -3.08 [-4.85,-1.33] (1) |
| `joint` over `profile`, sudden_change | -0.04 [-7.59,9.67] (1) | +0.74 [-1.55,2.73] (1) | -4.79 [-7.42,-2.10] (1) | +7.0 [0.1,16.5] (1) | -9.7 [-12.7,-6.7] (1) |
| `joint` over `0.3.0`, feed_outage | +0.18 [-1.27,1.27] (1) | +0.96 [-0.02,1.94] (1) | -0.68 [-1.51,0.31] (1) | -0.33 [-2.04,1.28] (1) | +3.41 [1.80,5.21] (1) |
| `joint`, all | 18.65 | 15.48 | 2.950 | 7.794 | 3.408 |
| `0.3.0`, all | 19.05 | 15.76 | 2.969 | 8.004 | 3.504 |
| `local`, all | 18.68 | 15.48 | 2.967 | 7.812 | 3.431 |
| `fallback`, all | 18.70 | 15.52 | 2.966 | 7.819 | 3.440 |
| `local_mean`, all | 18.80 | 15.63 | 2.978 | 7.787 | 3.421 |
| `trees`, all | 19.35 | 16.11 | 3.068 | 7.941 | 3.515 |
| `profile`, all | 26.08 | 23.02 | 4.204 | 10.45 | 4.995 |
| `persistence`, all | 34.01 | 27.73 | 4.331 | 13.78 | 4.918 |
| `joint`, sudden_change | 70.25 | 53.03 | 15.77 | 22.76 | 26.93 |
| `0.3.0`, sudden_change | 69.74 | 52.90 | 15.51 | 22.47 | 26.13 |
| `trees`, sudden_change | 71.62 | 55.18 | 17.22 | 22.77 | 27.21 |
| `profile`, sudden_change | 70.22 | 53.43 | 15.05 | 24.48 | 24.56 |
| `joint`, feed_outage | 21.61 | 18.94 | 3.569 | 8.653 | 3.927 |
| `0.3.0`, feed_outage | 21.65 | 19.12 | 3.546 | 8.624 | 4.065 |
| `trees`, feed_outage | 23.91 | 19.79 | 3.757 | 9.108 | 4.198 |
| `profile`, feed_outage | 26.08 | 23.02 | 4.204 | 10.45 | 4.995 |
| `joint`, speed | 1.686 | 1.584 | 2.950 |  | 3.408 |
| `profile`, speed | 2.566 | 2.256 | 4.204 |  | 4.995 |
| `joint`, coverage_all | 80.0 / 80.0 / 80.0 | 80.0 / 80.0 / 80.1 | 79.9 / 79.9 / 79.9 | 80.0 / 80.0 / 80.0 | 80.4 / 80.2 / 79.9 |
| `joint`, coverage_feed_outage | 79.8 / 79.6 / 80.0 | 82.4 / 82.0 / 82.1 | 79.3 / 78.7 / 79.2 | 81.3 / 81.3 / 81.0 | 82.2 / 82.1 / 82.2 |
