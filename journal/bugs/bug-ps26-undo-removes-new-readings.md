# PS26: The undo of a source's revision removes the new readings of its poll

State: fixed

Found by the independent tester `sources`, a model. It was a lead from reading, which the test confirmed. The source never sent those readings again.

**Cause.** One operation, and so one change, held both.

**Fix.** Revisions and first values are separate operations.

**Cost.** A second write for a poll that has both.

**Test.** tests/sources/test_repeated_values.py: `test_undo_of_a_revision_keeps_the_new_readings_of_its_poll`.
