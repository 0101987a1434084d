# The accuracy and leakage of release 0.7.0

## Problem
The shipped weights had been judged only by shortened protocols, and the manual's tables were those of 0.6.0's weights. The scripts are in
[experiments/release_accuracy](experiments/release_accuracy/). All runs used commit 4e66b3e4, and those of 0.6.0 commit 7075b193.

## Where a backtest's time goes
A full run takes 25 to 45 CPU minutes on an AMD EPYC whose other cores are busy, so one variant on four data sets takes over 2 core-hours. This is `joint` on PEMS04 under `faulty`, with 1,200 initial updates
and 1,200 origins, of which half are scored. py-spy took 25,000 samples.

| Part | Share |
|---|---|
| Preparing training batches: reading windows, features and the frozen trunk | 26% |
| The forecast that each step publishes | 21% |
| The scored forecasts, four fifths of it for the slices `feed_late` and `feed_outage` | 16% |
| Screening the three histories | 16% |
| The update itself | 9% |
| Frames and the rest | 12% |

Compiled code is a third of the time, and no line of Python has 2%. I found no speed-up for a single variant.

- **Wrong guess: the published forecasts are unused outside the scored span.** They weigh the members and calibrate the interval, so omitting them would change the results.
- **Variants can share their inputs.** `lockstep.py` runs `joint` and `local` on the same histories, windows and features. On METR-LA the pair took about 57 CPU minutes with the slice `feed_outage` and the `fallback`,
  against about 37 and 33 for separate runs under `faulty` without them. `--check` found all forecasts identical on PEMS08. It is not in `evaluate`, which runs its variants on separate cores and would finish no sooner on a large machine.
- An idle scheduling policy counts only within an autogroup. A batch under `setsid` took half of each busy CPU until its autogroup had nice 19.

## What was run
[docs/accuracy.md](../docs/accuracy.md) has the figures. The machine gave about 10 cores for two hours, so every run has seed 0 only. `lockstep.py` ran `corrupt`, `distorted`, `new`, `mature` and the `local` of `faulty`.
Commit 22ccb38c gave byte-identical forecasts to 4e66b3e4 in two runs of 220 updates, on PEMS08 under `faulty` and METR-LA under `corrupt`.

- **Not finished:** `mature` on PEMS04, which was over 90% done; `distorted` on PEMS04 and PEMS08; `pooled` except on METR-LA; and 0.6.0's `mature` except on METR-LA.
  Starting 26 runs at once was a mistake, since several of them had to be ended and their CPU time was lost.
- **From earlier full runs with seed 0:** 0.6.0's `faulty` on METR-LA, which has 3.291 (3.672) and an AP of 0.234, and its other cases on [PEMS08](input-faults.md#the-model-of-060). Its `faulty` on PEMS08 repeated as 21.62, after 21.63.
- On clean METR-LA with the same seed, 0.6.0 has 2.951, 6.765 at congested detectors and an AP of 0.400. This release has 2.951, 6.760 and 0.397.
- **The short protocols were close on `faulty` and `corrupt`, and too favorable on `distorted`.** They gave 1.06% (2.42%) over 0.6.0, and the full runs 0.99% (2.37%). AMSTERDAM's `distorted` is 15.5, and was at most 14.0.
- **`joint` gets 31% of raw sharing's gain on METR-LA,** as 0.6.0 did in the first probe. The 79% of [the pools' entry](slots-with-dead-detectors.md#error-and-live-slots) was against 16 slots of single detectors, which is a much weaker control than `pooled`.
  Under `faulty`, `pooled` has 3.176 (3.428) and `local` 3.285 (3.618).

## Leakage
`leakage_case.py` runs one case of `splitcast leakage` with all of its defaults. No MAE of the seven rows in 0.6.0's manual fell by more than its rounding, and at 12 detectors with a mean of 6 the strongest attack's rose from 1.56 to 1.62.
Four more cases still send nothing: 1 and 2 detectors, 3 low counts, and 2 of 3 stuck.

Release 0.6.0 has no case with changing members, so its fixed groups and its weights ran in this code. Cells are the percentages of the neighbor's error that the messages remove on PEMS04.

| | No known readings | One known day | Known encoder | Known pools | ... within 2 rows of a change |
|---|---|---|---|---|---|
| `35% dead for days`: 0.6.0 | 13.4 | 2.0 | 0.0 | 4.4 | 10.9 |
| ... 0.7.0 | 10.0 | 1.6 | **0.5** | 3.5 | 10.7 |
| `10% late`: 0.6.0 | 14.1 | 4.8 | 11.6 | 10.8 | 11.2 |

One attack rose, and it is the weakest in that case. The full runs of 0.7.0's `10% late`, of the other three cases with changing members, and of the mostly dead sites did not finish or start.
For the changing members there is only [the shorter comparison](bugs/pools-review.md#leakage-with-pools-of-7), whose fixed groups have this release's encoder.

## The dirty feed against 0.6.0
`benchmarks.dirty_feed.disruptions --seed 53` passes every check on the contiguous PEMS04, AMSTERDAM and LUZERN, the last with a coverage of just 70% after one drop. It was not run on PEMS08.
`benchmarks.dirty_feed` passed its checks of the masks on PEMS04 and AMSTERDAM, and those of the dirty feed on AMSTERDAM, before it was ended. The table has the complete runs of
`benchmarks.dirty_feed --seed 53 --days 4` on the contiguous topologies. Both releases fail the same four checks on LUZERN and the same two on PEMS08, so none is a regression.

| 0.6.0; 0.7.0 | LUZERN | PEMS08 |
|---|---|---|
| MAE over the same feed with the faults missing; the limit is 2% | 1.53%; 1.46% | 0.01%; 0.06% |
| Clean data: MAE over no screening; the limit is 0.1% | **1.08%; 1.01%** | **0.14%; 0.11%** |
| Highest forecast over usual flow 15 minutes after closing; the limit is 0.25 | **1.15; 1.15** | **0.56; 0.56** |
| Lowest after reopening; the limit is 0.75 | **0; 0** | 0.98; 0.98 |
| Single detectors in vehicles per hour that are masked; the limit is 99% | **4.5%; 4.5%** | 99.4%; 99.4% |

The manual of 0.6.0 gave 0.2% for LUZERN's clean data, which had made the 1.0% look like a regression. It did not name its topology.
In the four scored days, all but two of the masked spans are zeros of seven detectors between 14:30 on 27 June 2015 and 02:00, which were probably closed roads. I did not score the other days alone.

## A sine wave on which joining lost 10%
[A newcomer's path](release-0.7.0-user-paths.md#a-newcomers-path) found `joint` 9.6% worse than `local` on 5 days of one sine wave with noise. That input was not kept.
`sine_wave.py DIRECTORY DATE 5 3` writes a similar one. The runs have 1,000 initial updates and 24 per hour, as do those of `first_saturday.py NAME 2` on real readings.

| MAE | `joint` | `fallback` | `local` | `profile` |
|---|---|---|---|---|
| Sine wave, Monday to Friday | 2.584 | 2.655 | 2.657 | 2.463 |
| ... 0.6.0 | 2.586 | 2.671 | 2.639 | 2.463 |
| Sine wave, Tuesday to Saturday | 3.613 | 3.613 | 3.010 | 2.463 |
| ... 0.6.0 | 3.593 | 3.593 | 2.937 | 2.463 |
| PEMS04, Tuesday to Saturday | 19.75 | 19.75 | 19.67 | 57.1 |
| PEMS08 | 15.84 | 15.84 | 15.70 | 45.0 |
| METR-LA | 2.896 | 2.896 | 2.880 | 7.34 |

**The loss appears when the scored day is the sites' first Saturday.** A pool needs an earlier day of today's type, so no neighbor sends anything, and `joint` equals `fallback`.
What remains is the difference between two pretrained networks. Both lose to the profile, probably because they expect a Saturday to differ from the workdays, which the wave's does not.
On real Saturdays that difference is 0.4 to 0.9%. It is no regression, and the manual states it as a limit.

## Wrong readings in the short protocol
The manual had this section before the full runs.

These figures are from a [still shorter protocol](reading-reliability.md#the-shipped-design): 300 origins without updates, with the pretrained weights before their last fine-tuning.
They are the MAE in percent above that of 0.6.0's model on clean data. A range is over three seeds, and 0.6.0's rows have one.

| | Goal | METR-LA | AMSTERDAM | PEMS04 | PEMS08 |
|---|---|---|---|---|---|
| `corrupt`: 0.6.0 | | 38 | 45 | 42 | 60 |
| `corrupt` | 6 | **7.3-10.6** | **11.3-17.7** | **11.1-11.8** | **13.5-20.5** |
| ... without the forecasts of a closed road | | 4.9-6.1 | 3.7-5.2 | 8.0-9.0 | 9.7-11.7 |
| `distorted`: 0.6.0 | | 42 | 63 | 25 | 34 |
| `distorted` | 14 | **12.7-15.4** | **11.4-14.02** | 6.9-7.9 | 8.7-10.9 |
| Clean data: all labels; congested detectors | 0.2; 1 | 0.03; 0.15 | -0.28; -0.77 | 0.03; 0.01 | -0.01; 0.11 |
| Share of the true congested readings that `corrupt` masks, seed 0 | | 0.4% | 0.4% | 1.2% | 0.2% |

- One full `evaluate --case corrupt`, on PEMS08 with seed 0, agrees: the MAE of `not_repeated` labels is 18.37, against 24.93 in 0.6.0 and 15.45 on clean data.
- A change that recurs on the next day is followed, which costs about 1 point. That full run and the table's last row were measured without this rule.
- Adjacent detectors that fail to zero together send what a closed road sends. They are forecast as closed, so that no real closure is discounted.
- The PeMS flows have real faults, which count as true labels. A site with many faults masks those too, and is charged for it here.
- The 80% interval covers 78 to 90% of the labels of wrong detectors, against 51 to 62% in 0.6.0.
- With exactly the wrong readings masked, the error of `corrupt` is still 1 to 3% above clean on the middle span.

## The tables of 0.6.0's weights
The manual had these before the full runs. Most of their rows have not been measured with the weights of 0.7.0.

`python -m benchmarks.accuracy DATA RESULTS` takes tens of core-hours on an AMD EPYC. Figures are for `not_repeated` labels, and are
means over horizons. They have three seeds, except those of the trees, `best_local`, contiguous ownership, new members on speeds, and the rows for 7 days of history and 3 detectors.
Ownership is invented: stretches of 3 detectors are interleaved among 4 to 6 sites. Flows are per interval; AMSTERDAM is resampled to 5 minutes.
METR-LA has no flows, so its sites set [`low_count = 0`](../docs/model.md#what-a-neighbor-receives).

| MAE | PEMS04 flow | PEMS08 flow | METR-LA mph | LUZERN flow | AMSTERDAM km/h |
|---|---|---|---|---|---|
| `joint` | 18.63 | 15.45 | 2.952 | 7.779 | 3.363 |
| `local` | 18.66 | 15.44 | 2.984 | 7.801 | 3.421 |
| `trees` | 19.38 | 16.21 | 3.100 | 7.918 | 3.530 |
| `profile` | 26.08 | 23.02 | 4.204 | 10.45 | 4.995 |
| Speed served beside flow | 1.60 | 1.48 | | | 3.365 |

| Gain of `joint` in percent | PEMS04 | PEMS08 | METR-LA | LUZERN | AMSTERDAM |
|---|---|---|---|---|---|
| Over `best_local` | 0.2 | -0.1 | 1.1 | -0.2* | 1.6 |
| ... contiguous ownership | 0.1* | 0.0* | 0.4 | 0.0* | 0.1* |
| Over `no_gradient` | | 0.0* | 0.1 | | 0.2 |
| Over `local`: `congested` | 0.2* | 0.2 | 2.0 | | 3.7 |
| ... `neighbor_queue` | 0.2 | -0.2* | 2.4 | | 1.5* |
| ... feed outage | 8.2 | 1.5 | 12.2 | 9.3 | 12.2 |
| ... new member | 4.6 | 5.6 | 2.2 | 8.2 | 0.3* |
| ... 7 days of history | 0.2 | 0.0* | 0.8 | 0.2 | 0.2* |
| ... 3 detectors | 0.4 | -0.4 | 2.6 | -0.8* | 7.0 |
| Over `shared_trees`: feed outage | 1.0* | 5.5 | -0.4* | -3.3 | 0.9* |

\* The interval includes 0.

| Onsets at 15 minutes | PEMS04 | PEMS08 | METR-LA | AMSTERDAM |
|---|---|---|---|---|
| AP of `joint` / `local` | 0.232 / 0.233 | 0.180 / 0.177 | 0.401 / 0.374 | 0.330 / 0.299 |
| ... contiguous ownership | 0.229 / 0.233 | 0.188 / 0.183 | 0.429 / 0.424 | 0.345 / 0.349 |
| Calibration error of `joint`, in points | 3 | 2 | 3 | 4 |

- Neighbors improve the warning only where their detectors lie among the site's own. Before a site has trained, its
  probabilities can be 10 to 40 points off.
- A mature site's `fallback` is within 0.4% of `local`.
- The 80% interval covers 80% of labels at each horizon, 79-81% of congested ones, and 77-90% in an outage. For a new
  member in an outage it covers only 59-66%, which counts the first 5 hours without any reading or forecast as misses.
- PeMS fills gaps with copies of an earlier week, a quarter of PEMS08's labels. `trees` learn that, which flatters them on `all` labels.
- Two weeks at the live update rate are unmeasured; `benchmarks/all_day_training.py --days 14` runs them.

`python -m benchmarks.accuracy.neighbor_faults DATA RESULTS NAME` changes the readings of trained sites for two days, with one seed:

| | PEMS04 | PEMS08 | METR-LA | LUZERN | AMSTERDAM |
|---|---|---|---|---|---|
| All neighbors read 25% too high: error above the `fallback`'s, in percent | 0.3 | 0.2 | -0.1 | 0.6 | 0.7 |
| Traffic drops by 35% in an outage: forecast change 15 minutes later, in percent | -41 | -42 | -35 | -43 | -33 |
