# IT7: Passes that are equal by chance are rejected

State: fixed

**Found by** the independent tester `ingest-review`, a model.
A complete file had the counts 1, 0, 2, 0 in both.

**Cause.** IW10's fix took three equal values for a repetition.

**Fix.** It was undone.

**Test.** `tests/ingest/test_daylight_saving.py::test_equal_values_are_two_passes_only_among_other_rows`
