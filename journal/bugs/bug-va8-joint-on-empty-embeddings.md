# VA8: Forecasts are `joint` on empty embeddings, and use those of other weights

State: partly fixed

The documents admitted it (KD31, KD32, KJ29 and PV4). On a site's first weekend every embedding is empty, and its neighbors still said `joint`.

**Cause.** The label depended only on an embedding's age. A difference in the pretrained weights was only reported.

**Fix.** An embedding without a slot is no input: its sender is in `missing_neighbors`, and the status has `neighbor_empty`. Embeddings and gradients of other weights are dropped. A window of 7 days or less would have no embedding on any weekend, so there a pool needs only an earlier day of any type. A site without any reading has no forecast values, and its tags still show which edges work. The wire format is unchanged, and the status has no new state, since a replica of 0.7.0 decodes it.

**Still open.** On that weekend a joined site forecasts exactly as it would without its neighbors. The backtest's control `local` has other pretrained weights, and is 0.2 to 1.2% better there. Closing that needs a new pretraining, which would end every edge of a region during its upgrade.

**Cost.** With `strict_fallback`, one neighbor that cannot form a pool makes every forecast `local_only`.

**Test.** tests/engine/test_publisher.py: `test_empty_embedding_is_no_input` and `test_embedding_of_other_pretrained_weights_is_no_input`. Expected to fail: tests/history/test_inference_limits.py: `test_neighbor_helps_on_the_first_saturday`.

**Failed attempts.** Sending embeddings on the first weekend, from the workdays' profile. This is the MAE of Saturday and Sunday for sites that began on Tuesday, with interleaved ownership and 1,000 initial updates:

| Sent | PEMS08 | LUZERN |
|---|---|---|
| Nothing (`fallback` of the next row's run) | 15.78 | 9.03 |
| All channels | 15.98 | 9.08 |
| Only the learned channels | 16.25 | 8.95 |
| Only the expectations | 15.88 | 9.10 |
| The control `local` | 15.75 | 8.92 |

We then tried them only for a receiver in an outage, which is the test's case ([script](../experiments/wrong_forecasts/first_weekend.py)). This is its MAE without and with them:

| The receiver's history | PEMS08 | PEMS04 | LUZERN |
|---|---|---|---|
| As short as the senders' | 26.2; 25.2 | 27.8; 26.6 | 14.9; 10.6 |
| 14 days | 18.0; 25.9 | 20.8; 29.1 | 8.2; 10.8 |

They help a receiver that is new too, and raise an established one's error by 32 to 44%: to a sender without an earlier weekend, every Saturday looks like a storm.
The receiver could choose only if the embedding said which profile it has, which needs a new wire format.
