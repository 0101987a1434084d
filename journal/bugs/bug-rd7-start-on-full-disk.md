# RD7: a voter cannot start on a disk that filled soon after a snapshot

State: fixed

Found by the independent tester `replica-followup`, a model. The election of all voters then waited for it. This was a
regression of RP17's fix.

Cause: A snapshot deletes the checkpoint store's lock file, which was created again only at the next flush.

Fix: It is created during the installation.

Test:
`tests/site/test_replica_stores.py::test_snapshot_replaces_a_corrupt_checkpoint_store_and_has_the_screening_state`.
