# IZ3: a figure after a hyphen becomes the rows' unit

State: fixed

- **Found by** the independent tester `ingest-final`, a model.
- **Symptom.** `High Street-30 mph zone` stored 50 km/h as 80.5.
- **Cause.** IY2's fix took all digits that are attached to a word for a road's number.
- **Fix.** Only one letter with digits is one. Otherwise the unit is ambiguous, and the error names the option.
- **Test.** `tests/ingest/test_unrelated_notes.py::test_figure_after_a_hyphen_states_no_row_unit`
