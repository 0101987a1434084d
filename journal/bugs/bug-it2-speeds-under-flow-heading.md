# IT2: A wide table of speeds is stored as flows

State: fixed

**Found by** the independent tester `ingest-review`, a model.
Its title was `Traffic Flow Report`, `Parameter: Speed` and `Speed units: km/h`.

**Cause.** IV8's exception saw only known headings, and only the last heading counted.

**Fix.** The exception was undone. Every heading counts unless the title names a flow in English.

**Test.** `tests/ingest/test_titles.py::test_wide_table_of_speeds_is_not_stored_as_flows`
