# RP33: a crash between two file writes revokes an approval

State: fixed

Found by the independent tester `failover`, a model. A follower was killed after it wrote `site.toml`. At its restart it
revoked an approval that had been granted again.

Cause: The file and the record of its origin were two writes, so its own write looked like a hand edit, and a revocation
always applies.

Fix: The record names the new content before the file is written. An item that has its old or its new value is no edit.

Cost: one more durable write for each changed file.

Test: `tests/site/test_configuration_files.py::test_crash_while_a_file_is_written_is_no_hand_edit`.
