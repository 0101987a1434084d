# QB2: Two files with other values for the same parts are not refused

State: fixed

Found by the independent tester `connectors`, a model. The second direction replaced the first.

**Cause.** Conflicting readings were compared with a count of rows.

**Fix.** They are compared with the count of readings.

**Cost.** None of its own. [source-state.md](../source-state.md#cost) has that of all fixes together.

**Test.** tests/ingest/test_several_files.py: `test_files_with_other_values_for_the_same_parts_are_refused`.
