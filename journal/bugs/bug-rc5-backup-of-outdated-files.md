# RC5: a backup has outdated shared files

State: fixed

Found by the independent tester `replica-changes`, a model. At a replica that could not write `site.toml`, a backup had
a revoked token, and `list-tokens` listed it.

Cause: The barrier waited only for the stores.

Fix: It waits for the files too. Commands that print settings use the committed ones at a replica with a disk fault.
Their working copy is in memory, so they work on a full disk.

Test: `tests/end_to_end/test_outdated_replicas.py::test_trainer_with_outdated_files_hands_over_and_is_not_relied_on`.
