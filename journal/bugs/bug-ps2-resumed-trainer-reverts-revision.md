# PS2: A resumed trainer stores an old message over a later revision

State: fixed

Found by the independent tester `quorum`, a model. A trainer that was paused for 2 s stored 10 over its successor's 20, at all replicas.

**Cause.** The source time was taken after the pause, and any replica may propose an operation.

**Fix.** Each start of a source's process writes a session token to the store. The state machine ignores operations with another token, and the worker then ends that process without a reply.

**Cost.** One write per start, and one small record in each write of readings.

**Test.** tests/sources/test_source_model.py: `test_store_equals_the_model`.
