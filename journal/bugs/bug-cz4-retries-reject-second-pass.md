# CZ4: several retried posts make a site reject the second pass

State: a documented refusal since 0.7.0 (journal/repeated-hour.md). The tests are in `tests/ingest/test_daylight_saving.py`.

- **Found by** the independent tester `closing-review`, a model.
- **Symptom.** After three late retries, all live rows of the repeated hour were rejected. 0.5.0 stored them. It is the rest of IT4.
- **Cause.** `MIN_LATE_REQUEST_COUNT` also counts requests that arrive within one second.
- **Failed attempt.** Counting only requests over 10 s apart stored all of 100 such random feeds. But a queue that is replayed after an outage sends the
  same burst, and then rows of the first pass that are 60 to 90 minutes late. Of 100 random replays, 62 then stored a value in the wrong pass, as in 0.5.0,
  against 2 now. If the replay lacks rows, the two feeds send the same bytes at the same times, so the counted rejection stays.
- **Test.** `test_earlier_late_post_rejects_no_live_row`, which is expected to fail.
