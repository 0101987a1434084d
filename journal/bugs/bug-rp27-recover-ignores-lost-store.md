# RP27: recover accepts a survivor without its readings

State: fixed

Found by the independent tester `failover`, a model. With an old or set-aside reading store, it exited with 0, and 30 of
30 confirmed readings were gone.

Cause: It replayed the log from its mark without comparing the store to that mark.

Fix: It brings an intact set-aside store back, and replays the whole log if that reaches the store. Otherwise it
refuses. With `--accept-loss` the site then reports `readings_lost`.

Test: `tests/end_to_end/test_outdated_replicas.py::test_lost_store_needs_consent_and_is_reported_by_later_trainers`.
