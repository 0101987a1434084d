# CF14: dozens of site-wide annotations make further ones fail at a large site

State: partly fixed

Found by the independent tester `settings`, a model. At 5,000 detectors and 3 replicas, the 25th got 503 for lack of a majority.

Cause: Each change decodes and encodes all of annotations.toml several times. That ran on the server's event loop, so the replica lost its
lease.

Fix: It runs on a thread. What remains is the time itself: in one run, the 35th, 38th and 39th events exceeded the timeout of 5 s, and a
later closure took 4.8 s. Ending that needs changes item by item, in the commit and in the file; that was not built.

Test: `tests/site/test_replica.py::test_slow_plan_of_a_change_does_not_block_the_event_loop`, and the expected failure
`tests/site/test_configuration_files.py::test_large_annotations_are_encoded_within_two_seconds`.

Since then the file is parsed by rtoml instead of tomllib, once per change instead of up to four times, and written by rtoml too. For 500,000 detector ids, parsing takes 0.15 s instead of 1.4 s,
and writing 0.05 s instead of 0.94 s. A change still handles the whole file. The expected failure now asserts that, since the former one's time limit had become a matter of the machine's speed:
`tests/replica/test_documents.py::test_new_annotation_parses_little_of_the_others`.
