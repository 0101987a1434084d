# RP17: a running replica never repairs a corrupt checkpoint or log store

State: fixed

Found by the independent tester `replicas`, a model. Posts got 503 for as long as the replica ran. The tester `failover`
found the case of the log.

Cause: A snapshot was saved into the corrupt checkpoint store, which reads it. A failed log write was repeated for ever.

Fix: A snapshot replaces the checkpoint store as a whole. A corrupt log store is set aside, and the log is written anew
from memory.

Test: `tests/site/test_replica_stores.py::test_snapshot_replaces_a_corrupt_checkpoint_store_and_has_the_screening_state`
and `tests/site/test_replica.py::test_corrupt_log_store_is_written_anew`.
