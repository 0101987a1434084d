# IZ5: `hourly` is removed from a unit list

State: fixed

- **Found by** the independent tester `ingest-final`, a model.
- **Symptom.** `veh, hourly; km/h` stored flows 4 times too high.
- **Cause.** IY7's fix took it for a duration.
- **Fix.** It stays in the list.
- **Test.** `tests/ingest/test_unrelated_notes.py::test_hourly_in_a_unit_list_is_not_discarded`
