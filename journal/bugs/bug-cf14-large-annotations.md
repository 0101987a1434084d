# CF14: dozens of site-wide annotations make further ones fail at a large site

State: partly fixed

Found by the independent tester `settings`, a model. At 5,000 detectors and 3 replicas, the 25th got 503 for lack of a majority.

Cause: Each change decodes and encodes all of annotations.toml several times. That ran on the server's event loop, so the replica lost its
lease.

Fix: It runs on a thread. What remains is the time itself: in one run, the 35th, 38th and 39th events exceeded the timeout of 5 s, and a
later closure took 4.8 s. Ending that needs changes item by item, in the commit and in the file; that was not built.

Test: `tests/site/test_replica.py::test_slow_plan_of_a_change_does_not_block_the_event_loop`, and the expected failure
`tests/site/test_configuration_files.py::test_large_annotations_are_encoded_within_two_seconds`.
