# IZ1: a date in a title discards the rows' zone

State: partly fixed

- **Found by** the independent tester `ingest-final`, a model.
- **Symptom.** `Timestamps exported in UTC for 2026-06-15` was stored 2 hours off.
- **Cause.** IY1's fix took `exported in UTC` for the export's own zone.
- **Fix.** A zone after `in` stays a mention, so the input is refused unless an option settles it.
- **Test.** `tests/ingest/test_unrelated_notes.py::test_date_does_not_discard_the_zone_of_the_rows`
- **Remainder,** found by the independent tester `last-reader`, a model: `Timestamps exported (UTC) for 2026-06-15` is still 2 hours off.
  `test_other_spellings_of_a_note_are_read_correctly_or_refused` is expected to fail.
