# IV1: A repeated row overwrites the second pass

State: fixed

**Found by** the independent tester `ingest-third`, a model. A post of 02:00, 02:15 and 02:15 sufficed.

**Cause.** IW10's fix took any overlap for two passes.

**Fix.** That rule is undone.

**Test.** `tests/ingest/test_daylight_saving.py::test_repeated_rows_are_no_second_pass`
