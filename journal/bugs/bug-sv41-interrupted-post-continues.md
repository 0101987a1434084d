# SV41: the Python client kept sending a post after its call had failed

State: fixed

Remarked from reading by the independent tester `serving-second`, a model. A remainder of CN1, shown only by its test.

**Cause.** The client reset its attempts only after the timeout. After a `KeyboardInterrupt`, a signal handler's exception or one replica's 4xx, they
went on, and could follow a correction.

**Fix.** Any exception resets them.

**Test.** `test_an_interrupted_post_is_reset`.
