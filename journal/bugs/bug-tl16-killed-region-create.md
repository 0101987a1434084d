# TL16: A killed `region create` leaves a region that runs without its history

State: fixed

A lead of the independent tester `tools`, a model, which the test below reproduces.

Cause: region.toml was written before the replicas and the history, and only an exception removed it.

Fix: The region is built in `DIR/.incomplete-region` under a lock, and then moved, region.toml last. A repetition
deletes that directory. After a kill between the final renames, nothing starts, and the operator must delete `sites/`
and `replicas/`.

Test: `tests/cli/test_region.py::test_a_killed_creation_leaves_no_region_and_can_be_repeated`,
`test_a_concurrent_creation_is_refused`.
