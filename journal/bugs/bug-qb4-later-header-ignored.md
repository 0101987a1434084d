# QB4: A CSV mapping ignores a later header

State: fixed

Found by the independent tester `connectors`, a model. Speeds were stored as flows.

**Cause.** Only the first rows counted as a header.

**Fix.** A row with most of the header's words begins a new header.

**Cost.** None of its own. [source-state.md](../source-state.md#cost) has that of all fixes together.

**Test.** tests/ingest/test_mappings.py: `test_later_csv_header_applies_to_the_rows_after_it`.
