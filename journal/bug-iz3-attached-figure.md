# IZ3: a figure after a hyphen becomes the rows' unit

State: partly fixed

- **Found by** the independent tester `ingest-final`, a model.
- **Symptom.** `High Street-30 mph zone` stored 50 km/h as 80.5.
- **Cause.** IY2's fix took all digits that are attached to a word for a road's number.
- **Fix.** Only one letter with digits is one. Otherwise the unit is ambiguous, and the error names the option.
- **Test.** `tests/ingest/test_unrelated_notes.py::test_figure_after_a_hyphen_states_no_row_unit`
- **Remainder,** found by the independent tester `last-reader`, a model: `High Street-30 (mph)` still converts speeds. The fix also refuses `US-101 veh/h`.
  `test_other_spellings_of_a_note_are_read_correctly_or_refused` is expected to fail.
