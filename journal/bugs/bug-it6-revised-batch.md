# IT6: A revised batch becomes the second pass

State: fixed

**Found by** the independent tester `ingest-review`, a model.
Three repeated rows, one with a new value, invented three readings.

**Cause.** IW10's fix took any other value for another pass.

**Fix.** It was undone.

**Test.** `tests/ingest/test_daylight_saving.py::test_equal_values_are_two_passes_only_among_other_rows`
