# SV20: the feeder repeats a 413 for ever

State: fixed

- **Found by** the independent tester `clients`, a model.
- **Symptom.** At 3,000 detectors, a backlog was never stored (`feeder_batch_too_large.py`).
- **Cause.** A request was bounded in intervals only, and every status was retried.
- **Fix.** A request has at most 5,000 readings. After 400 or 413, or 30 s of 401 or 403, the feed of that site ends, and the command
  fails.
- **Test.** `tests/end_to_end/test_feed.py::test_replay_splits_a_backlog_that_exceeds_the_body_limit`,
  `tests/cluster/test_feeder.py::test_refused_feed_ends_and_names_its_site`
