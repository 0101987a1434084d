# QJ3: Stored files wait for ever after a restart

State: fixed

Found by the independent tester `tables`, a model. Files of the fifth newest record version caused `source_waiting`.

**Cause.** Only four versions are saved, and a restart reads all files again.

**Fix.** After a change of the table, the source saves the newest change time of the files that it has read. After a restart, the unmatched records of such a file are neither held nor reported, since they were stored or held before.

**Cost.** One small write per change of the table.

**Test.** tests/sources/test_open_waiting_bugs.py: `test_stored_file_of_an_old_record_version_does_not_wait_after_a_restart`.
