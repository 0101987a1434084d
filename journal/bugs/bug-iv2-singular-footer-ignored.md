# IV2: The footer `Flow in veh/h` is ignored

State: fixed

**Found by** the independent tester `ingest-third`, a model. Flows were 4 times too high.

**Cause.** IW5's fix took every singular form for the label of a summary.

**Fix.** Forms with `in` or a colon count again.

**Test.** `tests/ingest/test_titles.py::test_statement_below_the_header_needs_its_option`
