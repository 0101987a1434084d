# What a site can still learn: terms, pooling, intervals

This entry continues model-congestion.md, which left gains of 0.2-1% on 0.4.0 and found that training at the site is
worth 3-4%. We guessed that more parameters per detector would extend that. They did not.

Tuning used the real backtest on the middle span: interleaved, seed 0, `not_repeated`. Differences under about 0.1 are
noise. `experiments/site_adaptation_variants.patch` (against 09ff6ef) has every option.

## Each option by itself

| Change of MAE in percent: all / outage | METR-LA | AMSTERDAM | LUZERN | PEMS08 |
|---|---|---|---|---|
| Gate bias per detector | +0.04 / -0.04 | +0.05 / +0.05 | +0.01 / +0.11 | +0.02 / 0.00 |
| State scale per detector | -0.06 / -0.05 | -0.06 / -0.08 | -0.03 / -0.06 | +0.05 / +0.02 |
| Hidden biases per detector | -0.06 / -0.10 | | -0.03 / -0.09 | 0.00 / +0.09 |
| Full-rank attention terms | -0.03 / -0.18 | -0.13 / -0.13 | -0.06 / -0.23 | +0.03 / +0.19 |
| **Attention terms x4** | -0.09 / -0.07 | -0.11 / -0.24 | -0.03 / -0.30 | 0.00 / -0.07 |
| A second attention layer | +0.03 / -0.03 | +0.03 / -0.06 | +0.01 / -0.04 | +0.01 / +0.07 |
| Twice the hidden width | -0.03 / -0.10 | | -0.06 / -0.11 | +0.01 / +0.86 |
| 24 time-of-day inputs | -0.01 / -0.10 | -0.05 / -0.17 | 0.00 / -0.04 | +0.03 / +0.10 |
| The trunk's whole state as input | -0.09 / -0.12 | -0.18 / -0.32 | -0.05 / -0.04 | -0.02 / -0.11 |
| Input noise | +0.02 / -0.01 | +0.03 / -0.04 | 0.00 / -0.23 | +0.03 / -0.12 |
| A quarter of the earlier days dropped | +0.04 / +0.07 | +0.04 / -0.09 | +0.05 / +0.04 | +0.02 / +0.07 |
| Smoothed absolute error | +0.16 / +0.11 | +0.09 / +0.12 | -0.03 / -0.11 | +0.04 / -0.04 |
| Adam without momentum | +0.01 / 0.00 | +0.02 / +0.07 | +0.02 / +0.08 | +0.04 / +0.08 |
| Orthogonalized updates (Muon) | -0.04 / -0.10 | -0.10 / -0.23 | | |
| 112 days of history | -0.20 / -0.18 | +0.16 / +0.19 | -0.14 / -0.14 | |
| **Encoder bias per detector** | -0.10 / -0.40 | -0.06 / -0.18 | -0.03 / -0.08 | 0.00 / +0.10 |
| Pooling per edge: other detectors weigh 0 to 1 | -0.21 / -0.96 | -0.02 / +0.34 | -0.07 / -0.26 | -0.02 / +0.12 |
| **... and members 0.5 to 1.5** | -0.31 / -1.96 | -0.11 / +0.13 | -0.11 / -0.58 | -0.02 / -0.37 |

A blend per horizon, per detector or for outages gains at most 0.1%, and one per detector can lose 0.3%. A weight decay
of 0.02 raised AMSTERDAM's onset AP from about 0.35 to 0.362; it ran only together with other options. For a new member,
a 6-hour sampling window gains 0.1%, 8 times the updates 0.1-0.3%, and a larger budget nothing.

## The candidate, and why it is not shipped

`experiments/bounded_pooling.patch` (against c7e3b2f) has the bold rows, with one pooling for all edges, the lower decay for
speed, and the wider interval below. Last span, three seeds (one against 0.4.0 on PEMS04); gains in percent, shipped -> candidate:

| | PEMS04 | PEMS08 | METR-LA | LUZERN | AMSTERDAM |
|---|---|---|---|---|---|
| Over 0.4.0 | 0.30 -> 0.38 | 0.21 -> 0.28 | 0.40 -> 1.04 | -0.05 -> 0.05 | 1.04 -> 1.05 |
| ... in an outage | 0.95 -> 1.45 | 1.52 -> 1.97 | 1.64 -> 3.49 | 0.37 -> 0.84 | 1.37 -> 0.59 |
| Over the best local control | 0.2 -> 0.23 | -0.07 -> -0.02 | 1.1 -> 1.64 | -0.17 -> -0.06 | 1.6 -> 1.74 |
| Candidate over its `no_gradient`: all / outage | | | 0.48 / 2.33 | | 0.23 / -0.21 |
| Its onset AP / that of `local` | 0.233 / 0.232 | 0.184 / 0.180 | 0.409 / 0.378 | | 0.343 / 0.308 |
| Calibration error, points | 3 -> 6.6 | 2 -> 1.7 | 3 -> 3.8 | | 4 -> 4.3 |

It meets the onset target, and the gradient target on METR-LA, but breaks two limits:

- **Leakage.** The limits are an attack's MAE 3% below 0.4.0's and a tenth more exact estimates. Whole sites leak less
  (known encoder: 2.60 against the shipped 2.49 on METR-LA). But PEMS04's site of 3 detectors gives 12.2% more exact estimates, and
  METR-LA's "12 low counts" an MAE 5.4% lower. The encoder bias and attention terms without pooling fail too (13.3%, 7.4%).
  The second case thins speeds, to which the low-count rule cannot apply without flows; the shipped model is unmeasured on it.
  A member's share of its slot can also reach 0.6 instead of 1/3. A draft test found a share of 1/6 for a detector that it
  expected to be withheld; whether the test or the code was wrong is open.
- **Cost.** `benchmarks/model_step.py`, three pairs that each shared a core: 0.839 -> 0.897, 1.399 -> 1.499 and
  1.419 -> 1.514 ms per step, or 7%.

With contiguous ownership, its outage error on AMSTERDAM is also 2.9% above 0.4.0's. The next thing to try is the attention
terms and the decay alone, which add no weights: without pooling the APs were still 0.409 and 0.343, but AMSTERDAM's calibration
error was 7.6 points.

## A new member's interval in an outage

Pretraining hides at most half of a site's history, so the interval has never seen a long outage at a new site. A factor of
1 + k * (missing share of the recent bins) / (1 + weight of the earlier days)^p widens it. Coverage in percent on the middle span,
where the first 5 of 48 hours have no reading and count as misses:

| k, p | PEMS08 | METR-LA | LUZERN | AMSTERDAM |
|---|---|---|---|---|
| 0 | 67 | 61 | 52 | 63 |
| 0.5, 1 | 77 | | 67 | |
| 1, 1 | 81 | | 76 | |
| **1, 2** | 79 | 78 | 76 | 68 |
| ... change of the interval score in percent | +3.5 | -0.5 | -5.8 | +2.4 |

On the last span, within the candidate, it covers 69, 70, 78, 70 and 77% (PEMS04, PEMS08, METR-LA, LUZERN, AMSTERDAM), with interval
scores 0.7-7.8% better than 0.4.0's. We did not raise k afterwards, because that would be tuning on the last span.

## The upgrade

The rise of 3.2% on AMSTERDAM was one day. On three days of the middle span, the first 4.8 hours changed by -8.2, -0.8 and +0.5%.
On seven days of the last span the candidate had -1.9, -4.6, +0.9, +4.6, +2.9, +6.5 and -1.0%, together +1.8%, and -0.7% over the whole days.
It rises on congested mornings. Three times the learning rate changed those hours by -1.2 to +0.7%, and lost 0.8-1.4% over the day.
A higher rate for the detectors' terms and a shorter average did not help either.

## Fourteen days

The runs at the true rate (2.4 million updates, two sites of PEMS08 and of METR-LA) had not finished after 68 minutes, and were stopped.
A proxy with the same 900 new batches per hour, each used once, finished for the candidate on METR-LA: 0.45% [0.18, 0.72] above the better of two shorter
schedules, with a trend of +0.27 +- 0.97 points. That excludes only a large drift.

`benchmarks.dirty_feed` passes on PEMS04 with the shipped weights: +0.45% for the dirty feed, and +0.02% for screening clean data.

`experiments/bounded_pooling.patch` applies to db72f17.
