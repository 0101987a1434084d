# CF15: with a step longer than the interval, healthy neighbors are unused

State: partly fixed

Found by the independent tester `settings`, a model: at an interval of 10 s and a step of 30 s, 71 to 80% of the statuses were `local_only`, and the
remedy blamed the neighbor. 0.5.0 has the same rule.

**Cause.** An embedding is sent once per step, and was used only while its origin was within one interval of the forecast's.

**Fix.** Its origin may now lag by the two steps for which it waits and is used, up to 15 minutes. The limit of 3 steps stays. Nothing changes for a
step of at most (interval - 5 s) / 2, such as the default. At an interval of 10 s and a step of 15 s, three running sites served 540 of 540 forecasts as `joint`,
against 162 before.

**Accuracy.** A backtest fed the forecasts older embeddings: interleaved ownership, the first 20 or 30 days, 2,000 initial updates, one seed. The table has the
change of the MAE against the local-only forecast, in percent at 15, 30 and 60 minutes. Only flow was tested.

| Data | Lag | All | During a feed outage |
|---|---|---|---|
| AMSTERDAM | 0 | -0.6, -0.3, 0.1 | -9.1, -4.4, -1.3 |
| | 4 min | -0.4, 0.0, 0.1 | -7.2, -3.4, -1.1 |
| | 8 min | -0.3, 0.1, 0.1 | -5.6, -2.6, -0.7 |
| | 16 min | -0.3, 0.3, 0.2 | -3.3, -1.6, 0.0 |
| PEMS08 | 0 | 0.0, 0.0, 0.0 | -2.1, -1.6, -1.3 |
| | 10 min | 0.0, 0.1, 0.1 | -1.8, -1.4, -1.1 |
| | 20 min | 0.1, 0.1, 0.1 | -1.5, -1.2, -0.9 |

**Still open.** With a step of over about 7 minutes (5 at an interval of 600 s), forecasts omit healthy neighbors for part of each step, and are labeled so. At that lag an embedding no longer
lowers the overall error. Sending one per interval was examined on paper: a new origin's pools must be [saved](../pool-ledger.md) and audited before its embedding leaves, which is a step per interval, and so the workaround itself.

**Tests.** `test_embedding_of_the_last_step_is_used_if_a_step_exceeds_the_interval`, whose cases of 60 to 440 s failed before the fix, and whose case of 900 s is
expected to fail. `test_long_step_admits_only_the_origins_of_two_steps` checks the bounds.
