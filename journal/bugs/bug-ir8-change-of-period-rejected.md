# IR8: more short changes of period are rejected

State: a documented refusal since 0.7.0 (journal/stated-periods.md). The tests are in `tests/ingest/test_periods.py` and `tests/site/test_period_guard.py`.

- **Found by** the independent tester `ingest-check`, a model.
- **Symptom.** A lasting change from 15 to 5 minutes between 03:00 and 07:00 was rejected on 10 of 120 days, and on 4 before.
- **Cause.** Rising traffic makes the flows beside the change look level, like those of extra rows.
- **Fix.** None. Undoing IX7's fix would sum twice as many runs of extra rows silently. The rows are counted as rejected, and can be sent with `source_interval`.
- **Test.** `test_short_change_of_period_with_level_flows_is_summed`, which is expected to fail.
