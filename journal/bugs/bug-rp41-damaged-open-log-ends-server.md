# RP41: damage to an open log store can end the server

State: fixed

Found by a developer, a model, from a tester's lead. Random bytes in a running replica's log store aborted it in 1 of 10
trials. It was repaired at its next start, and no replica lacked any of 382 confirmed readings.

Cause: LMDB trusts the structure of its pages, which is verified only when a store is opened.

Fix: Each write first verifies the pages, so the replica replaces the store while it runs. Only damage during that one write is not seen.

Cost, with a full log, in three runs each: a post takes 21 to 24 ms instead of 15 to 16, and an idle follower's server 20 to 25 ms of CPU
per second instead of 8 to 10. At a saturated server a post takes 72 to 84 ms instead of 42. With one `pread` per page that was 99 to
172 ms, and up to 1 s, because each call yields the GIL; so the pages are read from a mapping.

Test: `tests/storage/test_replica_log.py::test_damaged_page_of_an_open_log_does_not_end_the_process`.
