# IR2: `Counts for Main Street` overrides the heading `Avg Speed`

State: fixed

- **Found by** the independent tester `ingest-check`, a model.
- **Symptom.** Speeds were stored as flows.
- **Cause.** CZ1's fix kept headings with " for ", also those of the target, and the last heading decides.
- **Fix.** Such a heading is kept only if it names another quantity.
- **Test.** `test_wide_table_of_speeds_is_not_stored_as_flows`, which failed without the fix.
