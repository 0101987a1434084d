# RP11: a trainer that cannot write its files ignores committed changes

State: fixed

Found by the independent tester `replicas`, a model. A confirmed closure was not in the forecasts after 30 s. The tester
`record` found it too.

Cause: The worker reads the shared files, and a failure to write them was no reason to hand over.

Fix: Files that lack a committed change are a disk fault, at once after an error, and after 2.5 s of a stall. So is a
file that cannot be read and lacks one. The closure now applied after 0.8 and 1.2 s.

Test: `tests/end_to_end/test_outdated_replicas.py::test_trainer_with_outdated_files_hands_over_and_is_not_relied_on`.
