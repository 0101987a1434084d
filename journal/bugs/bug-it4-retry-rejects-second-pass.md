# IT4: A retried post rejects the second pass of a live feed

State: a documented refusal since 0.7.0 (journal/repeated-hour.md). The tests are in `tests/ingest/test_daylight_saving.py`.

**Found by** the independent tester `ingest-review`, a model.
After one post that was an hour late, live rows were rejected until 03:00.

**Cause.** In CN2's fix, one post set the delay.

**Fix.** It takes two in sequence.

**Open.** Two such retries, with no newer row before the second pass, still do so. They equal a late feed that skips rows. CZ4 has the failed attempt.

**Test.** `tests/ingest/test_daylight_saving.py::test_earlier_late_post_rejects_no_live_row`
