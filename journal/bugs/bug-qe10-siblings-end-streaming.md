# QE10: A large document whose mapping counts siblings is refused

State: fixed

Found by the independent tester `pulls`, a model, in the first fix of QB9. It had over 1,000,000 elements.

**Cause.** The fix turned streaming off.

**Fix.** Blocks now end between the records' parents. With it, a title row that holds an id no longer makes each row a header, a UTF-8 byte order mark beats `--encoding`, and messages with one quantity each are parsed alone.

**Cost.** None of its own. [source-state.md](../source-state.md#cost) has that of all fixes together.

**Test.** tests/ingest/test_mappings.py: `test_records_that_count_their_siblings_are_still_streamed`.
