# IR6: `Average speed of vehicles` is stored as flows

State: fixed, since a note sets no value (../notes-set-no-value.md)

- **Found by** the independent tester `ingest-check`, a model.
- **Symptom.** So were `Speed Analysis` and `Occupancy levels`, as in 0.5.0.
- **Cause.** CZ1's fix took them for compounds such as `Speed camera`.
- **Fix.** More words may follow a heading. A line with a word of a remark, such as `Average speeds, missing values are blank`, is still ignored, since it has the form of `Speed data, missing`.
- **Test.** `test_wide_table_of_speeds_is_not_stored_as_flows`, which failed without the fix. `test_heading_with_a_remark_is_refused` is expected to fail.
