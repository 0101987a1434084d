# QP6: Forked processes share a client's connections

State: fixed

Found by the independent tester `borders`, a model. A client made one request, and its process then forked. Of 800 calls of `get_forecast` in the children, 172 to 214 returned another process's detectors without an error, and each child's first call timed out.

**Cause.** A child inherited the pool's idle socket, and an executor whose thread it did not have.

**Fix.** A pool that finds itself in another process closes its copies of the sockets, and makes a new executor.

**Cost.** One `getpid` for each attempt.

**Test.** tests/client/test_client.py: `test_forked_process_uses_its_own_connections`, which failed before. `borders/forked_client.py` now gets 800 correct answers of 800.
