# QJ3: Stored files wait for ever after a restart

State: open

Found by the independent tester `tables`, a model. Files of the fifth newest record version caused `source_waiting`.

**Cause.** Only four versions are saved, and a restart reads all files again.

**Fix.** None yet. journal/experiments/finds/tables/FINDS.md proposes one.

**Test.** tests/sources/test_open_waiting_bugs.py: `test_stored_file_of_an_old_record_version_does_not_wait_after_a_restart`, an expected failure.
