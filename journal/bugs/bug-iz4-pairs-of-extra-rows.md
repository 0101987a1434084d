# IZ4: two pairs of stray rows change whole intervals

State: fixed

- **Found by** the independent tester `ingest-final`, a model.
- **Symptom.** Extra rows at 630, 690, 810 and 870 s among whole minutes double four flows. 0.5.0 rejected them.
- **Cause.** IY6's fix joins clusters of finer rows across one whole interval.
- **Fix.** The flows of such a cluster are compared with those beside it (IX7). If they are level, the extra rows are
  `misaligned`. If they do not tell, the intervals are rejected.
- **Test.** `tests/ingest/test_unrelated_notes.py::test_two_pairs_of_extra_rows_change_no_whole_interval`
