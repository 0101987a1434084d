# PS12: A 5-minute range is stored as a 15-minute count

State: fixed

Found by the independent tester `public`, a model. 30 was stored for 93.

**Cause.** A row's period was the maximum of its range and its stated period.

**Fix.** The range counts, unless it merely ends a little before the stated period, or at its last minute.

**Cost.** None of its own. [source-state.md](../source-state.md#cost) has that of all fixes together.

**Test.** tests/ingest/test_mappings.py: `test_range_that_is_shorter_than_the_period_is_a_part`.
