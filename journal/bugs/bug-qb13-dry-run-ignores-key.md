# QB13: A dry run ignores its `Idempotency-Key`

State: open

Found by the independent tester `connectors`, a model. With a used key and other rows, `dry_run=true` gets 200, and the same post gets 409.

**Cause.** `post_readings` in worker/endpoints/readings.py does not pass the key to `ReadingService.preview_post`.

**Fix.** None yet. The preview would have to compare the digest of the rows that the post would store, and also report `superseded`.

**Test.** tests/worker/endpoints/test_dry_run_key.py, which is expected to fail. journal/experiments/finds/connectors/minor_differences.py shows it on a running site.
