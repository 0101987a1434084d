# TL9c: Concurrent rotations of the HTTPS certificate leave a site that cannot start

State: fixed

Found by the independent tester `tools`, a model. Both commands succeeded, and the key did not match the certificate. An
interrupted one did the same.

Cause: Two files were replaced in turn, without a lock.

Fix: Under the site's file lock, the key is first written under a name with its certificate's digest. Replacing the
certificate commits the rotation, because the site prefers that key. It is then renamed to api-key.pem.

Test: `tests/cli/test_enrollment.py::test_concurrent_api_rotations_leave_a_matching_key`,
`test_interrupted_api_rotations_leave_a_matching_key`.
