# Leakage: the attack, and the choice of pooling and noise

## Problem
Embeddings and gradients are functions of readings that may not be shared. A leakage report is
worthless if its attack is weak, so the attack itself needed a test.

## The attack
MAE of the neighbor's estimates with one known day, PEMS04, first model.

| Attack | Whole site: unaided | With embeddings |
|---|---|---|
| Ridge on own detectors, then forward selection on the residuals of the messages (2455b71) | 27.38 | 27.38 |
| One ridge regression over both, columns ranked by the correlation of first differences | 26.65 | 24.83 |
| The same with 18 penalty settings, the best granted per detector (shipped) | 25.55 | 22.25 |

The first attack reported no leakage at all. We distrusted it because the attack *without* known
readings did better (25.88). Our explanation is that coefficients fitted to the fast noise of one
day amplify the slow deviations of the other days.

Correlation with a detector's readings was also too weak a test for "a rescaled reading": an
unpooled slot scored only 0.43, since it carries a deviation from the profile. The correlation of
first differences exposes it (0.87), so the report has both.

Positive control, first model, `--untrained --model group_size=1`: the error for one detector falls
from 18.73 to 8.51, and 78% of low counts are exact, against 28% unaided. With groups of 3 the same
embeddings give 18.73 and 35%. A test keeps a small version of this control.

## A hole that the report found
A detector counted as active with one reading in the last hour. In a group with two sporadic
detectors, the slot's changes were then mostly those of the third: correlation 0.50, error 18.73 ->
16.65. The encoder now also requires 3 members in each of the newest bins: 0.05, and 18.7 -> 18.7.

## Pooling and noise
Model faabdc8, one seed, 8,000 initial updates and 24 per hour. Accuracy is
`evaluate --span middle --target speed` on the first 35 days of METR-LA, where neighbors matter
most. Leakage is PEMS04, whole site, one known day, both message kinds; unaided is 25.55. Settings
are `--model group_size=N` and `NOISE=X python journal/experiments/embedding_noise.py`.

| Setting | All | Sudden change | Feed outage | Neighbor's MAE | Max correlation of changes |
|---|---|---|---|---|---|
| `local` | 3.170 | 17.09 | 3.967 | | |
| Groups of 1 | 3.132 | 16.56 | 3.604 | 23.29 | 0.93 |
| Groups of 3 | 3.119 | 16.47 | 3.537 | 22.72 | 0.72 |
| Groups of 6 | 3.128 | 16.65 | 3.607 | 24.18 | 0.53 |
| Groups of 3, noise 0.5 | 3.142 | 16.83 | 3.768 | 24.52 | 0.44 |
| Groups of 3, noise 1.0 | 3.169 | 17.04 | 3.961 | 25.29 | 0.26 |

- Groups of 1 are less accurate, since 16 slots then cover only 15 detectors singly. That also hides
  their leak in the site's mean error; the correlation shows it.
- Groups of 6 halve the neighbor's advantage for a fifth of the gain, a better trade than noise. But
  every site with under 6 working detectors would send nothing.
- The noise scales with the signal and the backward pass ignores that, so these rows may overstate
  what well-tuned noise costs.

We keep groups of 3 without noise: exact estimates are 2.1% against 2.0% unaided, and accuracy is
the product's first goal.

## Gradients of tiny sites, and low counts
A gradient from 3 detectors is nearly the sign of each one's error. With 3 vehicles per interval, that
raised exact estimates from 28% to 42%. Commit 4e4b3a6
returns gradients only from at least 6 detectors with a mean of at least 5 vehicles, and pools at
least 12 low-count detectors. The three rules were measured together:

| Exact estimates, PEMS04 | Unaided | Best attack |
|---|---|---|
| 3 detectors, mean 3 | 28.2% | 28.2% (nothing is sent) |
| 12 detectors, mean 3 | 27.3% | 28.0% |
| 52 detectors, mean 3 | 27.2% | 27.3% |
| 12 detectors, mean 6 | 19.1% | 23.6% |
| 6 detectors, mean 10 | 15.9% | 20.5% |

The last two cases lie just above the thresholds, and are now the most exposed. A site that returns no
gradient receives embeddings that were not trained for it, as in the `no_gradient` variant.

## Wrong guesses and open points
- We expected embeddings to be the main leak. For sites of 1 to 5 detectors it is the gradients,
  which no pooling rule covered at first.
- PEMS08 is unsuitable for this report: detectors of different sites have identical series, so 15%
  of the unaided estimates are exact.

## `typical` of a sparse detector (0.5.0)
With one day of history and one reading in three intervals, `typical` was exactly yesterday's reading, in 28 of 28
cases, and a read token could get it. A minimum number of days would hide the field for every new detector, and is not
enough: days of the other type are clipped to a single day of the same type. So the value is withheld where one bin has
over half of the weight. The sparse detectors now give `null`; for a complete one, 1 of 58 values equals the reading
by chance.
