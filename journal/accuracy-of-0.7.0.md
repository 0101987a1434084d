# The accuracy and leakage of release 0.7.0

## Problem
The shipped weights had been judged only by shortened protocols, and the manual's tables were those of 0.6.0's weights. The scripts are in
[experiments/release_accuracy](experiments/release_accuracy/). All runs used commit 4e66b3e4, and those of 0.6.0 commit 7075b193.

## Where a backtest's time goes
A full run takes 25 to 40 CPU minutes on an AMD EPYC whose other cores are busy, so one variant on four data sets takes over 2 core-hours. This is `joint` on PEMS04 under `faulty`, with 1,200 initial updates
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
- **Variants can share their inputs.** `lockstep.py` runs `joint` and `local` on the same histories, windows and features. On METR-LA the pair took about 50 CPU minutes with the slice `feed_outage`,
  against 36 and 31 for separate runs under `faulty` without it. `--check` found all forecasts identical on PEMS08. It is not in `evaluate`, which runs its variants on separate cores and would finish no sooner on a large machine.
- An idle scheduling policy counts only within an autogroup. A batch under `setsid` took half of each busy CPU until its autogroup had nice 19.

## The dirty feed against 0.6.0
`benchmarks.dirty_feed --seed 53 --days 4`, on the contiguous topologies. Both releases fail the same four checks on LUZERN and the same two on PEMS08, so none is a regression.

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
