# Slots with dead detectors, and what differencing reveals

State: [merged pools](#shipped-merged-pools) are shipped. The sections before that one are experiments, whose scripts are in
[experiments/faulty_detectors](experiments/faulty_detectors/) and run on commit d32a44a2, before the packages moved.

## Problem
One dead member zeroes a group of 3, so under `evaluate --case faulty` only 36 to 40% of the slots are live. Groups that adapt to the live
detectors would fix that, but two different means over the same row can be subtracted. Leakage must not rise.

## Protocol
**Every figure comes from a cheap protocol, not from `splitcast evaluate` or `splitcast leakage`.** The product's screening, features and trunk are run once and cached.
The encoder and both members run in PyTorch from the shipped weights, for 1,000 updates of 12 rows out of 2,400, and are then frozen and scored at about 400 origins.
The members are averaged, and gradients are not delayed, rounded, clipped or withheld. Nothing was pretrained again, which favors today's groups.
On the clean last span, `joint` gains 1.2, 1.6 and 0.2% over `local` on METR-LA, AMSTERDAM and PEMS04. The full backtest has 1.1, 1.7 and 0.2%.

```sh
python slot_cache.py last METR-LA 0 faulty      # after the setup in reading-reliability.md
python slot_training.py last METR-LA 0 faulty groups=road,groups=correlated:slots=4:pooling=2:dead=1
python slot_leakage.py last METR-LA 0 faulty groups=road,groups=correlated:slots=4:pooling=2:dead=1
```

The attacker knows the encoder, the pooling weights of every message and 3,000 earlier rows. It conditions a Gaussian on every version of three consecutive rows
that it received. **Leakage** is the percentage of its unaided MAE that the messages remove, at 250 rows of 2 sites. Sending single detectors gives 33 (METR-LA), 38 (AMSTERDAM) and 58 (PEMS04).

| Scenario | What the neighbor receives |
|---|---|
| Clean, dead | One version of each row, without or with the dead detectors of `faulty` |
| Dropout | A detector stops after the row. Only it is scored. |
| Late | A detector is missing in the live message, and present when the row is replayed for training. Only it is scored. |
| Simulated | 8 replays of the row, each with 25% of the detectors hidden at random |
| Changing | The row is replayed under 4 successive groupings or trained poolings. |
| Colluding | The messages of all neighbors |

The attack is linear and reads only the learned channels: **the expectations and the gradients are not attacked.** Dropout and late score under 2,000 readings.
Two trainings of the encoder with the same groups differed by up to 5 points on AMSTERDAM. On that network's last span the attack is weak, and can lose to no attack.

## Leakage
Middle span, seed 0. Cells are METR-LA / AMSTERDAM / PEMS04. In every rule, a slot is zero unless it pools 3 live detectors.

| Rule | Clean | Dead | Dropout | Late | Simulated | Changing |
|---|---|---|---|---|---|---|
| Today: fixed road groups of 3 | 12 / 32 / 15 | 11 / 25 / 9 | 12 / 24 / 11 | 16 / 25 / 20 | 18 / 33 / 27 | |
| `substitute` the nearest live detector | 12 / 29 / 16 | 15 / 31 / 21 | 20 / 31 / 26 | 28 / 33 / 45 | 31 / 34 / 53 | |
| `regroup` the live ones in each row | 11 / 27 / 15 | 12 / 26 / 15 | 14 / 25 / 18 | 22 / 28 / 35 | 29 / 31 / 49 | |
| `merge` fixed pairs of groups | 12 / 27 / - | 9 / 23 / - | 11 / 21 / - | 23 / 24 / - | 27 / 30 / - | |
| Fixed road groups of 6 | 6 / 19 / - | 8 / 21 / - | 10 / 21 / - | 20 / 24 / - | 22 / 27 / - | |
| Fixed correlated groups of 6 | 6 / 19 / 7 | 8 / 20 / 9 | 8 / 18 / 10 | 24 / 25 / 32 | 25 / 27 / 42 | 16 / 23 / 28 |
| 4 slots, trained per edge | 2 / 6 / 4 | 4 / 8 / 5 | 4 / 6 / 8 | 12 / 11 / 23 | 12 / 18 / 22 | 4 / 11 / 8 |

Last span, means of seeds 0 to 2, with encoders that were trained on clean data; the last row's was trained on `faulty`. Bold cells are above today's.

| Rule | Clean | Dead | Dropout | Changing | Colluding | Late |
|---|---|---|---|---|---|---|
| Today | 11.4 / 14.7 / 17.8 | 7.4 / 7.7 / 10.1 | 8.8 / 7.9 / 9.1 | As clean | As clean | 13 / 9 / 14 |
| Correlated groups of 6 | 5.8 / 6.8 / 9.7 | 6.9 / 6.6 / **12.6** | **10.2 / 9.0 / 11.7** | **16.6** / 10.6 / **31.6** | As clean | **25 / 12 / 35** |
| Correlated groups of 8 | 4.3 / 1.8 / 7.4 | 6.4 / 3.3 / **10.5** | **10.9** / 4.8 / **12.6** | **16.0** / 6.4 / **24.1** | As clean | **26 / 10 / 37** |
| 4 slots, trained per edge | 2.8 / -2.9 / 4.9 | 4.5 / -1.6 / 7.8 | 6.5 / -1.4 / 6.9 | 5.5 / -0.2 / 9.4 | 10.0 / 5.3 / **19.2** | **18** / 3 / **23** |
| 4 slots, trained, the same for all edges | 3.5 / 0.4 / 4.6 | 4.8 / 0.3 / 7.0 | 7.9 / 1.1 / 8.6 | 6.0 / 2.4 / 8.7 | As clean | **20** / 4 / **24** |

- **Several versions of one row leak far more than a change from row to row.** The probes hid detectors in the rows that are also sent. Together with `substitute`, that nearly equals sending single detectors.
- **Today's rule has this weakness too,** because some groups have 4 or 5 members. A late reading raises its leakage by 1 to 6 points on the last span.
- I expected groups of 6 to be safe, and the middle span nearly agreed. The last span did not: the slots that today's rule withholds are a part of its privacy.

## Error
Percent below today's under `faulty`: all detectors (dead ones). `dead=1` hides 25% of the detectors in half of the receiver's training rows, and keeps their labels.
The sent embeddings never have those simulated faults. Every row but the first has `dead=1`.

| Middle span, seed 0 | METR-LA | AMSTERDAM | PEMS04 |
|---|---|---|---|
| `local` without `dead=1` | -1.3 (-2.5) | -2.4 (-4.7) | |
| `local` | -0.7 (-1.0) | -1.8 (-2.8) | -0.5 (-0.8) |
| Today's groups | 0.4 (1.0) | 0.3 (0.7) | 0.5 (1.4) |
| `substitute` | 1.5 (3.0) | 1.5 (2.9) | 0.3 (0.7) |
| `regroup` | 1.3 (2.7) | 1.0 (2.0) | 0.5 (1.3) |
| `merge` | 1.1 (2.4) | 1.0 (1.7) | 0.5 (1.2) |
| Road groups of 6 | 0.8 (1.9) | 0.9 (1.6) | 0.4 (0.9) |
| Correlated groups of 3 | 0.4 (0.9) | 0.2 (0.9) | 0.6 (1.4) |
| ... of 5 | 1.2 (2.2) | 0.9 (1.8) | |
| ... of 6 | 1.6 (3.1) | 1.1 (2.0) | 0.5 (1.2) |
| ... of 8 | 1.1 (2.3) | 0.9 (1.9) | 0.5 (1.2) |
| 4 correlated groups | 0.9 (1.7) | 0.7 (1.6) | 0.5 (1.1) |
| 4 slots, trained per edge | 1.4 (2.5) | 0.9 (1.9) | 0.4 (1.0) |
| Single detectors | 2.2 (4.0) | 1.6 (2.9) | 0.5 (1.2) |

| Last span, seeds 0 to 2 | METR-LA | AMSTERDAM | PEMS04 | PEMS08 | Mean | Live slots |
|---|---|---|---|---|---|---|
| Target | | | | | 1.2 (2.5) | 85% |
| `local` | -0.9 (-1.4) | -0.9 (-0.8) | -0.3 (-0.5) | -0.2 (-0.4) | | |
| Correlated groups of 6 | 1.4 (2.4) | 1.2 (2.6) | 0.5 (1.3) | 0.6 (1.5) | 0.9 (1.9) | 74-85% |
| Correlated groups of 8 | 1.1 (1.9) | 1.0 (2.4) | 0.4 (1.1) | 0.6 (1.4) | 0.8 (1.7) | 83-94% |
| 4 slots, trained per edge | 1.2 (2.1) | 1.1 (2.1) | 0.6 (1.3) | 0.6 (1.5) | 0.9 (1.8) | 87-96% |
| 4 slots, trained, the same for all edges | 1.1 (1.9) | 1.1 (2.1) | 0.6 (1.3) | 0.6 (1.4) | 0.9 (1.7) | 87-96% |
| ... its lowest and highest seed | 0.9, 1.4 | 0.8, 1.5 | 0.4, 0.8 | 0.3, 0.9 | | |
| Single detectors | 2.1 (3.7) | 1.4 (3.1) | 0.8 (1.8) | 0.4 (1.1) | 1.2 (2.4) | |

**The error target is missed, and even single detectors barely reach it.** Of their gain over `local`, the shared 4 slots get 66% on METR-LA, and 84% or more elsewhere.
On PEMS04, all of the middle span's gain is from `dead=1`. The trunk and the frozen member have seen few dead detectors, so pretraining with them is the next trial.

## Recommendation
1. Hide detectors in the receiver's training rows. It changes no embedding, and `local` gains as much from it.
2. Send 4 slots whose pooling is trained by the returned gradients and is the same for all neighbors, with no weight above 1/3. See [the slot count](slot-count.md).
   I added this design after seeing the last span, so confirm it on other data.
3. **Pool each row from one set of live detectors only:** record the set when the row is first sent, and use it in every replay. Never send simulated detector faults.
   That removes the scenarios late and simulated by construction. The shared 4 slots leak less than today in all the others. Without this rule they leak more. Its cost in error is unmeasured.
4. Do not ship `substitute` or `regroup`, and never replay a row under a second partition.

Before shipping, attack the expectations and the gradients, and add the nonlinear attack. The interval's coverage on dead detectors, new members and sites of under 40 detectors are unmeasured.

## What was built
**Fine-tuning with dead detectors.** Both shipped networks had 4,000 further updates of 24 batches, in which 40% of the sites have up to half of their detectors hidden.
On the middle span, without updates at the site, `faulty` fell by 1.9 (dead: 4.2), 1.3 (2.8), 0.15 (0.4) and 0.13 (0.4)% on METR-LA, AMSTERDAM, PEMS04 and PEMS08.
Those weights failed the test that a neighbor's queue raises the congestion probability (0.35; 0.47 before; the limit is 0.4). Their mean with the earlier weights has 0.52,
and keeps about two thirds of the gain on the last span, so that is shipped. [docs/accuracy.md](../docs/accuracy.md#dead-and-wrong-detectors) has its figures.

**Hiding detectors at the site is not shipped.** After the fine-tuning it gained nothing: METR-LA's `faulty` was 3.1738 without and 3.1736 with it, after 3,000 updates.
[The patch](experiments/shipped_reliability/partial_outages.patch) turns half of the simulated outages into partial ones, whose rows send no learned channel.

**`splitcast leakage` has three cases with changing members:** `35% dead in turns`, `10% late` and `35% backfilled`. In the last two, the attack with the known encoder gets the live and the
replayed version of each row, and knows which detectors were late. Adding the differences to the one large regression made the attack weaker (MAE 23.5 instead of 22.4),
so each detector fits only its own 4 columns to the remaining error.

A short run on PEMS04 (14 days, 600 updates, one seed) gives the attacker with the known encoder these MAEs. The other two attacks differ by at most 0.01.

| Case | Unaided | Weights of 0.6.0 | Fine-tuned |
|---|---|---|---|
| `whole site` | 23.14 | 22.40 | 22.42 |
| `3 detectors` | 21.39 | 20.26 | 20.19 |
| `10% late` | 23.14 | | 22.36 |

A reading that is masked after its live message is a second version of that row too. That affects 10 minutes before each masked episode, and is unmeasured.

## Shipped: merged pools
A group with 1 or 2 working members is merged with the nearest groups by road, and [the pool ledger](pool-ledger.md) fixes each time's pools.
The scripts are in [experiments/pools](experiments/pools/). "Before" is the parent of commit 5617c8d1. Cells are METR-LA / AMSTERDAM / PEMS04, with seed 0 unless stated.
All runs have the weights that were pretrained on fixed groups.

### An attack that knows the pools
The three earlier attacks hardly notice changing members: with 35% dead, the one with the known encoder removed 0% of the error. `evaluation/pool_attack.py` is granted the members of every slot,
and conditions a Gaussian on all versions of 5 consecutive rows. So it also subtracts the pools before and after a change. Leakage is the percentage of the unaided MAE that it removes.

### The size of a merged pool
Leakage is from `quick_leak.py`, on 2 sites of `faulty`. Error is the percentage below that before, on METR-LA's middle span after 3,000 updates.

| Smallest merged pool | Leakage | Error: all (dead) detectors |
|---|---|---|
| Before: no merging | 7.4 / 18.9 / 4.4 | |
| 3 | 7.3 / **19.7** / **5.9** | 0.69 (1.36), without following |
| 4 | 6.8 / 16.8 / **5.6** | 0.66 (1.35) |
| 5 | 6.1 / 15.3 / **4.6** | |
| 6 | 5.7 / 14.3 / 3.5 | 0.45 (0.90) |
| 9 | 4.0 / 8.8 / 2.9 | 0.05 (0.30) |
| 12 | 3.6 / 7.4 / 2.8 | |

- **A merged pool leaks less only because it absorbs intact groups,** and that also costs most of the gain. At equal leakage, live slots are worth far less than their share suggests.
- **Merging a few groups raised the leakage.** On intact PEMS04, some detectors are missing at night, and merging then gave 10.66 instead of 10.18. Merging from 25% of incomplete groups on gave 10.57, and from 30% on 10.18.
  With that limit, intact METR-LA and AMSTERDAM have 9.70 (before: 9.68) and 16.57 (16.57), and `faulty` has 5.9 / 14.3 / 3.5. With 15% dead and the limit of 25%, it is 8.7 / 21.3 / 6.8 instead of 9.6 / 22.6 / 8.1.
- **Following changes neither error nor leakage.** The slot of a dead group carries a nearby pool: METR-LA's error is 3.1853 with that and 3.1855 without. It adds 7 to 14 points to the share of live slots.
- Merging by the groups' correlation instead of by road gained nothing: 3.1892 against 3.1853 on METR-LA, and 4.4680 against 4.4701 on AMSTERDAM.

### The product's report
`leakage_report.py` runs `measure_leakage` on 17 days with 300 updates. In the last three cases the attack has 3 rows instead of 5. The merged pools have at least 6 members here.
Only `10% late` on AMSTERDAM and PEMS04, and the last row, were run with the limit of 30%. The brackets have the readings within 2 rows of a failure or return.

| Case | Before | Merged pools of 6 |
|---|---|---|
| `10% late` | 8.95 / 16.13 / 9.85 (9.0 / 14.6 / 10.2) | 8.80 / 16.15 / 9.79 (8.7 / 14.7 / 10.0) |
| `35% backfilled` | 9.7 / 16.4 / 10.0 (8.8 / 12.9 / 7.6) | 4.2 / 8.6 / 3.6 (1.8 / 5.5 / 2.8) |
| `35% dead by the hour` | 4.7 / 8.3 / 3.4 (4.0 / 10.6 / 2.8) | 1.9 / 3.8 / 1.3 (1.0 / 5.4 / 1.0) |
| `35% dead in turns` | 5.2 / 6.4 / 3.3 (3.6 / 2.1 / 1.1) | 3.5 / 5.3 / 2.9 (0.8 / **2.8** / **1.2**) |
| `35% dead for days` | 7.6 / 10.2 / 3.31 (8.2 / -7.8 / 3.6) | 6.0 / 7.4 / **3.59** (6.6 / **14.7** / 1.8) |
| ... PEMS04, seeds 1 and 2 | 2.42, 3.86 | **3.30**, 3.11 |

The brackets of `35% dead for days` cover few readings, since each detector changes at most twice.

**Pools of 7 are shipped,** because pools of 6 leak more than before on PEMS04 with `35% dead for days`: 3.33 against 3.20 as a mean of three seeds.
Pools of 7 have 2.80, **2.56** and 3.00 there, which is 2.79 on average. [The review](bugs/pools-review.md) has the other cases with 7.

### Error and live slots
`score.py` makes 3,000 updates and scores 300 origins of the last span, with seed 0. Error is the percentage below that before, for all (dead) detectors under `faulty`.
`live.py` counts the slots with learned channels at every origin of 4 days.

| | METR-LA | AMSTERDAM | PEMS04 | PEMS08 | Mean |
|---|---|---|---|---|---|
| Error, pools of 6 | 0.35 (0.65) | 0.75 (0.67) | -0.27 (-0.67) | 0.18 (0.24) | 0.25 (0.22) |
| Error, pools of 7 | 0.19 (0.35) | 0.39 (0.20) | -0.30 (-0.77) | 0.19 (0.23) | 0.12 (0.00) |
| Live slots before, % | 41 | 35 | | | |
| Live slots, pools of 7 | 93 | 82 | 90 | 95, with 6 | |
| ... with a member of their own group | 82 | 75 | 84 | 80, with 6 | |
| Distinct pools per 100 slots | 36 | 26 | 27 | 35, with 6 | |

**The error target is missed, and PEMS04 is worse than before.** The live slots carry no more distinct values than before. The cause of PEMS04's loss is unknown: [the review](bugs/pools-review.md#pems04-under-faulty) excludes two.
On METR-LA, `local` has 3.3383, `joint` 3.2986 (before: 3.3049), and unrounded slots of single detectors 3.2883. That is 79% of their gain instead of 67%, but 16 such slots are less than sharing all readings.
On intact AMSTERDAM, which lacks 3% of its readings, withholding incomplete pools costs 0.04%. Pretraining now forms the same pools, and is the next thing to measure.

### Cost
`cost.py` gives the CPU time of pooling one chunk, on a busy machine, with 35% dead. The first version, in plain NumPy, took twice as long as before, so the arithmetic is compiled.

| | A live row, µs | A batch, µs | A new hour, µs | Ledger after 28 days of failures |
|---|---|---|---|---|
| 50 detectors: before; now | 61; 90 | 128; 128 | 83; 510 | 1 KB; 23 KB |
| 171 blocks, 150 neighbors, 38 chunks: before; now | 246; 289 | 403; 477 | 279; 1,535 | 0.2 MB; 10.7 MB per quantity |

A chunk's array, of at most 0.3 MB per quantity, is saved once an hour. A failure changes the labels of several pools, since the merging is greedy. Keeping the intact pools of the previous hour would shrink the ledger.
