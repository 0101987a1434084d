# PA2: a returning replica rejects a detector that was added meanwhile

State: fixed

Found by the independent tester `pairs`, a model. The first post got 200 with `unknown_detector`.

Cause: A request waited for the files, but not for the server's reload, nor for the worker, which keeps its configuration until the new
history has loaded. A site without replicas had that last delay too.

Fix: A request also waits for the reload, and carries the number of the server's configuration. The worker parses posts with that one.

Test: `tests/end_to_end/test_returning_replica.py::test_first_post_accepts_a_detector_that_was_added_meanwhile`.
