# QP5: AM and PM in a column of their own are ignored

State: fixed

Found by the independent tester `borders`, a model. 120 of 240 rows were stored 12 hours early.

**Cause.** The column had no role.

**Fix.** A column of AM and PM belongs to the time if it is named so or has no label. Under another name it may be a peak period, and beside an end time or a range it may belong to either end, so it then rejects the rows whose hour it would change. A mapping's `%p` now applies beside `%H` too.

**Cost.** Not measured; tables without such a column pay a test of five rows per column.

**Test.** tests/ingest/test_meridiem.py, and tests/ingest/test_mappings.py: `test_meridiem_applies_beside_the_directive_for_24_hours`.
