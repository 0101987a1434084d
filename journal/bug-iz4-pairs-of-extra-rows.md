# IZ4: two pairs of stray rows change whole intervals

State: open, not reached

- **Found by** the independent tester `ingest-final`, a model.
- **Symptom.** Extra rows at 630, 690, 810 and 870 s among whole minutes double four flows. 0.5.0 rejected them.
- **Cause.** IY6's fix joins clusters of finer rows across one whole interval.
- **Fix.** None. The input is ambiguous, and the tester judged IY6 likelier, so its fix stays.
- **Test.** `tests/ingest/test_unrelated_notes.py::test_two_pairs_of_extra_rows_change_no_whole_interval`
