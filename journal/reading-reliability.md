# A learned reliability of readings

State: built, as `history/screening/reliability/`. [The shipped design](#the-shipped-design) is at the end. The sections before it are the experiment, whose scripts are in
[experiments/faulty_detectors](experiments/faulty_detectors/) and run on commit d32a44a2, before the packages moved.

## Problem
With 10% of the readings plausibly wrong, the error rises by 25 to 63%. An earlier probe recovered most of that, but cost 8% at
PEMS08's congested detectors. The targets: `corrupt` within 6% of clean, `distorted` within 14%, and on clean data a cost of at most
0.2% overall and 1% at congested detectors.

## Protocol
**Every figure comes from a cheap protocol, not from `splitcast evaluate`.** It runs the product's own screening and forecaster with the
shipped weights, without updates and without the pass for speed, at about 300 origins of one span. Ownership is interleaved, and labels that copy the
previous week are omitted. A figure is the MAE in percent above that of the clean data without a classifier. A seed draws the faults.
Each classifier was trained once. With 3,000 updates first, METR-LA's `corrupt` is 40.6 without and 3.7 with the classifier; the protocol gives 38.0 and 3.8.

The design was chosen on the middle span, so that span's figures are optimistic. The last span was run after the choice.

```sh
export DATA_DIRECTORY=... WORK_DIRECTORY=... PYTHONPATH=$PWD      # also needs PyTorch and SciPy
python -m pretraining collect SOURCES $WORK_DIRECTORY/corpus.zip
cd journal/experiments/faulty_detectors
python reliability_episodes.py 0 1 && python reliability_episodes.py 1 300
python reliability_training.py large width=48 steps=10000         # about 7 CPU minutes
python reliability_evaluation.py last PEMS04 0 mature,corrupt,distorted none,large:use=hybrid:site=0.4:prior=2:hours=30
```

## Design
- **Network.** One LSTM of width 48 per detector, with 26,260 weights. It reads 53 causal features: the deviation from the median of earlier days, its jump,
  the same of the best correlated detectors, flow / (speed * occupancy), long-term statistics, and whether two detectors fit each other's profiles. One row takes 0.22 ms
  of CPU for 50 detectors and 1.9 ms for 1,000, in NumPy on a busy machine. The features' live cost is unmeasured, and the one for swaps is quadratic.
- **Pretraining.** Only the model card's sources. The faults are exactly the five kinds of `corrupt`. The negatives are the real jams, and added incidents, storms, closures,
  errors of the other quantities, and changes of flow together with occupancy. Half of the PEMS03 and PEMS07 episodes get an invented speed and occupancy.
- **Loss.** Each reading is weighted by what a wrong decision would cost, and a true one in a jam or an event 4 times more.
- **Use** (`hybrid`). From a probability of 0.2 to 0.8, the reading moves toward the network's estimate of the true value. Above that it counts as missing. This precedes screening.
- **Three rules.** `site=0.4`: nothing is discounted in a row in which over 40% of the site is doubted. `prior=2`: the odds are multiplied by the square of
  (the site's doubted share of the last week / 5%), at most 1. `hours=30`: a doubt that has filled three quarters of 30 hours is dropped.

## Result on the last span

| | Target | METR-LA | AMSTERDAM | PEMS04 | PEMS08 |
|---|---|---|---|---|---|
| `corrupt` without the classifier, seed 0 | | 38.0 | 45.2 | 41.9 | 60.0 |
| ... with it, seeds 0, 1, 2 | 6 | 3.8, 3.9, 4.5 | 2.1, 2.4, 3.3 | **6.1, 6.3**, 5.5 | **10.1, 9.0, 8.9** |
| `distorted` without it, seed 0 | | 41.5 | 62.9 | 25.4 | 34.1 |
| ... with it | 14 | 7.1, 8.3, 7.5 | 6.2, 6.5, 6.0 | 5.5, 5.7, 5.6 | 8.6, 8.9, 10.1 |
| Clean: all labels | 0.2 | 0.00 | 0.00 | **0.67** | **2.10** |
| Clean: congested detectors | 1 | 0.00 | 0.00 | 0.13 | -0.09 |
| Clean: consistent labels (see below) | | | | 0.14 | 0.52 |
| `local` with the classifier, against its own clean error, seed 0: `corrupt`; `distorted` | | 3.9; 6.8 | | 6.0; 5.4 | |

Bold figures miss the target. The 80% interval covers 80 to 85% of the labels of wrong detectors, against 51 to 62% without the classifier.

## The "clean" flows have real faults
On the middle span the clean cost is larger: 4.6 on PEMS08, and 0.28 on PEMS04. Plots of the detectors that cost most show flows that are stuck for 36 hours,
or that jump to twice their level for days. The classifier doubts them, and the labels have the same faults, so the score rewards following them.
Ten of PEMS08's 170 detectors had 83% of the doubted deviation. A label is **consistent** if the hour's flow / (speed * occupancy) is within 25% of the detector's median,
which needs no classifier and keeps 90 to 93% of the labels. On those, the middle span's costs are 1.35 and 0.08.

Discounting nothing until a site's doubted share reaches 4% (`gate=0.04`, in place of `prior` and `hours`) makes the middle span's clean cost 0.00 on both. It only recognizes the
benchmark's 10%: a fleet with fewer faults would get no help, and PEMS08's `corrupt` is 13.4. I rejected it.

## Options, middle span, seed 0
Cells are clean (congested) / `corrupt` / `distorted`.

| Training, on METR-LA, as a mask with `site=0.4` | Errors | Real unusual jams that are doubted |
|---|---|---|
| No classifier | 0 (0) / 34.6 / 48.6 | |
| A mask of exactly the wrong readings | 0 (0) / 2.0 / 2.4 | |
| Width 32, 3,000 steps, plain cross entropy, real jams only | 0.61 (2.57) / 4.4 / 6.8 | 10.1% |
| + added events, and weights by cost | 0.52 (1.80) / 4.8 / 7.5 | 5.8% |
| + jams and events 4 times | 0.22 (0.67) / 5.1 / 7.2 | 2.3% |
| + width 48, 10,000 steps | 0.16 (0.25) / 4.1 / 9.2 | 2.0% |

An unusual jam is a congested reading where the profile is above about 85% of the free-flow speed. Longer training lowers `corrupt` and raises `distorted`.

| Use of the last classifier | METR-LA | AMSTERDAM | PEMS04 | PEMS08 |
|---|---|---|---|---|
| Mask above 0.5 | 0.16 (0.25) / 4.1 / 9.2 | -0.03 (-0.03) / 2.4 / 6.1 | 1.06 (0.36) | 9.3 (-0.01) |
| Weight only (`shrink`) | 0.43 (0.97) / 4.0 / 7.6 | -0.01 (-0.01) / 2.4 / 4.1 | | |
| `hybrid` | 0.41 (0.91) / 4.0 / 8.2 | -0.01 (-0.01) / 2.0 / 4.6 | | |
| Mask, `prior=1` | | | 0.70 (0.01) | 8.7 (0.01) |
| Mask, `prior=2`, `hours=30` | | | 0.25 (-0.01) | 4.3 (-0.02) |
| **`hybrid`, `prior=2`, `hours=30`** | 0.00 (0.00) / 4.4 / 8.8 | `distorted` 4.6 | 0.28 (-0.05) / 4.7 / 4.9 | 4.6 (-0.06) / 9.3 / 9.7 |
| ... with flows only | | | 0.14 (0.00) / 5.4 / 8.7 | |
| 1% wrong readings: no classifier; `prior=2`; `prior=1` | 3.0; 0.7; 0.5 | | 3.9; 0.8; 0.9 | |

The weight gains up to 2 points on `distorted` over a mask, and costs more on clean data. Alone it makes the interval too narrow, which then covers 72 to 76% at wrong detectors.
The zeros on clean speeds come from the prior. At a site with many faults the prior is 1, so its healthy detectors pay about the cost of the row `hybrid`.

## True events
`reliability_events.py` adds events of 90 minutes to the clean middle span. Cells are the share of their readings that is doubted.

| | PEMS04 | PEMS08 | METR-LA | AMSTERDAM |
|---|---|---|---|---|
| The target alone drops at a whole site: classifier alone; all rules | 84%; 0% | 85%; 0% | 0.2%; 0% | 0%; 0% |
| Instant incident at 3 linked detectors: the same | 0.4%; 0.3% | 2.0%; 1.7% | **86%**; 0.5% | **55%**; 1.5% |
| Closure of 3 linked detectors: the same | 13%; 0.6% | 10%; 10% | | |

- **An instant drop of speed to 35% looks like a halved sensor.** Only the prior protects it, so a site with many faults discounts it. Real jams are rougher, and 2% of their readings are doubted.
  Trusting every low speed beside a congested detector (`queues=0`) lowers the 86% to 22%, and raises METR-LA's `corrupt` from 4.4 to 10.8.
- These closures have no speed, while the fault `zero` sets it to 0, which may be what separates them. Leaving all zeros to today's rules (`zeros=0`) raises PEMS04's `corrupt` from 4.7 to 9.3.

## What neighbors add: next to nothing
The classifier reads the two best correlated slots in half of its training sequences. These are a stand-in for the first learned channel, with the product's groups and rounding.

| Average precision, without / with slots | METR-LA | AMSTERDAM | PEMS04 | PEMS08 |
|---|---|---|---|---|
| `corrupt` | 0.920 / 0.922 | 0.955 / 0.956 | 0.966 / 0.966 | 0.938 / 0.939 |
| `distorted` | 0.782 / 0.785 | 0.902 / 0.906 | 0.854 / 0.853 | 0.787 / 0.786 |

With slots, fewer real unusual jams are doubted under `corrupt`: 3.7% instead of 4.3% on METR-LA, and 0.2% instead of 0.3% on AMSTERDAM. Sites of 3 detectors are unmeasured.

## What failed
The first two versions of the episodes are not kept. As masks of width 32 without rules, the three versions cost 20.4, 13.5 and 10.2 on clean PEMS08; the last two cost 2.4 and 1.4 on PEMS04.
- The first counted a flow that changes together with its occupancy as a fault, and had no long-term statistics.
- The second swapped detectors across sites, so that the partner was invisible and any change of level looked like a swap.
- Raising the threshold by 1.5 logits, with the weight, only took the second from 13.5 to 12.0, because the classifier is sure of the real faults.
- Without the LSTM, the first version's training loss was 0.248 instead of 0.158.

## Recommendation
Build this design, from the site's own readings only, so that screening stays independent of the neighbors. Rank and flag by the probability before the three rules, and
discount by the one after them. State the clean target for flows on consistent labels; PEMS08 misses it even there. Keep today's rules for shifts and closures.
The LSTM's state has to be saved per day, as screening's is, so that a correction can be screened again.

Not measured: `benchmarks.dirty_feed`, the onset AP, LUZERN, other intervals, sites with under 14 days of readings, an interval that covers both outcomes, and which screening rules could be deleted.

## The shipped design
[A later entry](accuracy-of-0.7.0.md#wrong-readings-in-the-short-protocol) has the result. It is from the cheap protocol above, as
[experiments/shipped_reliability](experiments/shipped_reliability/) runs it on today's code. Constants were chosen on the middle span. [The review](bugs/reliability-review.md) changed which readings are masked.

| Question | Options | Choice |
|---|---|---|
| Where | Before screening, as in the experiment; in the model's inputs; a rule of the screener | A rule. It inherits checkpoints, the screening file, spans and annotations, and the control gets it. It judges only what the other rules accept. |
| Network | An LSTM of 26,000 weights; minimal gated units of 10,000 | The latter. Its gates do not read the state, so a first screening multiplies matrices in bulk, and not 8,000 times in sequence. |
| Profile and peers | 5-minute medians and correlations of the readings; the screener's hourly summaries | The summaries, which are saved already and outlast the window. The swap feature compares only the largest opposite jumps, so it is linear. |
| Weight or mask | Moving a reading toward an estimate; a mask | A mask. A weight needs a second value per reading, and sends imputed values to neighbors. It was worth up to 2 points on `distorted` above. |
| Training | JAX on a GPU; the project's own differentiation on CPUs | The latter. No GPU could be had, and JAX ran 120,000 cells per CPU second. The weights are 7,000 of 16,000 steps at a rate of 0.006, then 3,000 with `--initial` at 0.0025. The loss was still falling. |

A full `evaluate --case corrupt --variants joint` on PEMS08, seed 0, gives 15.39 on all labels (0.6.0: 22.01), and 36.5 at congested detectors (49.7).
`benchmarks.dirty_feed.disruptions --seed 53` passes every check on the contiguous PEMS04, AMSTERDAM and LUZERN. `benchmarks.dirty_feed --seed 53 --days 4` passes every check on PEMS04,
and has not run on the other two. Both ran with the shipped weights and the daily levels, before the check of a day's course and the minimum share of 0.6%.

### The prior, on the middle span
Cells are clean / `corrupt`, with a first network that had 110 million cells of training.

| Odds are scaled by | PEMS08 | METR-LA |
|---|---|---|
| Nothing | 3.21 / 15.8 | 0.00 / 8.8 |
| (share / 5%) ** 2, as in the experiment | 1.33 / 15.9 | 0.00 / 12.3 |
| (share / 2%) ** 6 | 0.10 / 15.9 | 0.00 / 10.4 |
| Shipped: (the other detectors' share / 1.5%) ** 8, and the final weights | 0.02 / 16.2 | 0.04 / 5.6 |

The rules mask most doubled speeds before the network sees them, so `corrupt` gives a speed site a share of only 2%. Clean PEMS08 has 0.3 to 0.7%.
This is close to the gate that the experiment rejected, at a lower share: **a fleet with under about 1% of doubted readings gets flags and intervals, and hardly any masks.**
I accepted that, because the clean cost outranks the gain. Without its own share, one changed detector cannot make its site look faulty.

The logits reach about 11, which outweighed the prior from a share of 0.4%: one fault of 10 hours among 16 detectors sufficed. So nothing is masked under 0.6%.

### Where the remaining error is
PEMS08, `corrupt`, middle span, an intermediate network, 16 points in all: 4.5 at failed zeros that are served as closures, 3.6 at swaps, 1.4 at the other kinds,
and 6 at detectors without an injected fault, where real faults are masked although the labels have them.
The experiment did better on `corrupt` because it masked zeros before the rule for closures saw them, and so also masked 10% of the real closures on PEMS08.

### What failed
- The network masked the head of a sharp queue at a flow site, and doubted repeated values at low counts. Both are now exempt by rule.
- A flag after one bin gave false flags on a holiday morning. It now takes half an hour and 3 bins, unless the reading is masked.
- The first screening of a block takes about 3 times as long, 5 times my estimate. A live minute takes 0.1 to 0.5 ms more (`python -m benchmarks.reliability_cost`, on a busy machine).
  The network is a third of that cost, and the medians over the peers and the site a fifth.
- The network fixed none of GS5, FS7 and FU6, because its profile follows a wrong level within days. The [daily levels](envelope.md#daily-levels) and two other changes did.

## Longer training, and deleting rules
Neither was shipped: the weights are unchanged, and no rule is deleted. No GPU started in four attempts, so all of this had about 2 CPUs for 45 minutes, which is about as much training again as the shipped weights had, not ten times.
Figures are from the cheap protocol with 150 origins, on the middle span and seed 0. Each network was trained once, so differences under 1 point may be chance.

### The floor of `corrupt` is above its target

| Points above clean | METR-LA | AMSTERDAM | PEMS04 | PEMS08 |
|---|---|---|---|---|
| Shipped | 6.5 | 8.7 | 11.6 | 15.9 |
| ... of which at failed zeros that are served as closures | 1.5 | 5.3 | 5.0 | 4.4 |
| ... at swaps | 2.2 | 1.3 | 2.7 | 4.3 |
| ... at detectors without an injected fault | 0.5 | 0.4 | 1.0 | 4.0 |
| With exactly the wrong readings missing | 2.0 | 1.0 | 1.4 | 2.9 |

Of PEMS04's false closures, 69% have at least two other zeros nearby, and 30% one. On AMSTERDAM that is 92% and 2%. The closures of `benchmarks.dirty_feed` send the same, and must be followed.
So a perfect classifier that spares closures would still be at 6 to 7 on AMSTERDAM, PEMS04 and PEMS08. The experiment's 2 to 10% came from masking those zeros.

### Training
All networks continue the shipped one, and run without the rule for recurring changes. They have two more inputs that describe yesterday's deviation, and daily work zones as true events.

| Network | METR-LA `corrupt` | `distorted` | PEMS04 `corrupt` | PEMS08 `corrupt` |
|---|---|---|---|---|
| Shipped, with that rule | 6.5 | 14.8 | 11.6 | 15.9 |
| ... without it | 5.9 | | | 15.4 |
| ... with it, and shown the spikes and excesses | 6.6 | 14.6 | | 15.5 |
| A: 15,000 more steps, with a work zone per 5 detectors | 7.3 | 19.5 | | 15.0 |
| B: 7,000 of those, then 4,000 in which it sees all that the rules for single detectors mask | 8.1 | | | 13.8 |
| C: B, then 5,500 steps with a work zone per 20 detectors; it sees spikes and excesses | 6.4 | 17.7 | 11.1 | 14.1 |
| C with 1 added to its logit for masking | 5.7 | 13.8 | | 14.6 |

- **The loss of A stayed between 0.11 and 0.14.** It moved more with the episodes than with the steps. Whether the width or the training limits it is still open.
- **Work zones teach it that an instant drop of speed can be true.** That is why A and B miss more halved speeds.
- **A spike hides the onset of a swap,** so the two opposite jumps are not seen together. Showing it is the one change that gained on PEMS08's swaps with every network: 4.1 to 3.5 points with the shipped one.
  Weights that have not seen error codes should not get them, so this waits for new weights.
- **The last row only trades jams for error.** It masks 1.0% of METR-LA's true congested readings instead of 0.5%, and 0.8% of PEMS08's instead of 0.3%.
- C follows a daily work zone without the rule, and passes that test. But it loses 3 points on `distorted`, and masks a halved flow half an hour late in another test. So the rule stays.
- A feature that matches each detector with the best fitting other profile (`profile_matching.patch`, for the features before they were compiled) found half of the missed swaps' cost on PEMS07, at an equal cost in false matches.
  It found next to none on PEMS03, and was mostly wrong on PEMS-BAY. I stopped its training.

### Each rule off
These use network B, which was trained on what the rules mask, and on spikes. `rules_off.py` turns a rule off, also under pytest.

| Rule that is off | METR-LA `corrupt` | PEMS08 `corrupt` | tests/history/test_screening.py |
|---|---|---|---|
| None | 8.1 | 13.8 | |
| `spike`, except for error codes | 8.2 | 13.8 | Fails: error codes at a site without history |
| `excess` | 8.5 | 14.1 | Fails: lasting wrong units |
| `stuck` | 7.9 | 14.3 | Fails: a constant error value, and a frozen feed |
| `dead` and closures | 6.7 | 10.1 | Fails: 12 tests of closures and zeros |

The network cannot replace these as it is used, however well it is trained. It needs 3 days of history, judges no occupancy site, masks for at most a day, and hardly masks at a healthy site.
The rules work in all of those cases. `corrupt` has no spikes, so it says little about that row.
Without the exemptions for queues and small counts, A at 7,000 steps gains 0.4 points on PEMS08. Without the one for queues, C masks a queue in tests/history/test_reliability.py.
The exemption for small counts and the limit of 40% of the site were not tried on the benchmarks by themselves.

### Next
1. Apply `learned_recurrence.patch` (`learned_recurrence.npz` is network C), and run `train_on_gpu.py` with widths of 32 and 64. Compare networks at an equal share of masked true jams.
2. Tell failed zeros from a closure by the neighbors' slots up and down the road. It is the largest part of the error. `benchmarks.dirty_feed` would first have to reduce their traffic in its closures.
3. Run `evaluate` with `joint,local` on all cases, data sets and seeds, and replace the protocol's figures in the manual.
