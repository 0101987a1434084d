# RP41: damage to an open log store can end the server

State: open, not reached

Found by a developer, a model, from a tester's lead. Random bytes in a running replica's log store aborted it in 1 of 10
trials. It was repaired at its next start, and no replica lacked any of 382 confirmed readings.

Cause: LMDB trusts the structure of its pages, which is verified only when a store is opened.

Fix: None. It would need a check of the pages before each write, or a writer in another process.

Test: `tests/storage/test_replica_log.py::test_damaged_page_of_an_open_log_does_not_end_the_process`.
