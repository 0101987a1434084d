# QB13: A dry run ignores its `Idempotency-Key`

State: fixed

Found by the independent tester `connectors`, a model. With a used key and other rows, `dry_run=true` gets 200, and the same post gets 409.

**Cause.** `post_readings` in worker/endpoints/readings.py does not pass the key to `ReadingService.preview_post`.

**Fix.** If the store knows the key, `preview_post` previews the operations of the real post, which gives 409 or the first reply.

**Cost.** One read for a dry run with a key.

**Test.** tests/worker/endpoints/test_dry_run_key.py. journal/experiments/finds/connectors/minor_differences.py checks it on a running site.
