# CZ4: several retried posts make a site reject the second pass

State: open, not reached

- **Found by** the independent tester `closing-review`, a model.
- **Symptom.** After three late retries, all live rows of the repeated hour were rejected. 0.5.0 stored them. It is the rest of IT4.
- **Cause, from reading.** `MIN_LATE_REQUEST_COUNT` also counts requests that arrive within one second.
- **Test.** `test_earlier_late_post_rejects_no_live_row`, which is expected to fail.
