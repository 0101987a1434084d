# RP18: a replica loses audit records

State: fixed

Found by the independent tester `record`, a model. A follower whose disk had stalled, and that was then killed, lacked
12 or 13 saved steps for good.

Cause: A flush saved the records only up to the last entry that still had its step, but its mark covered all entries.

Fix: A flush saves every record that its mark covers.

Test: `tests/site/test_replica_stores.py::test_mark_covers_the_audit_records_of_entries_that_have_lost_their_steps`.
