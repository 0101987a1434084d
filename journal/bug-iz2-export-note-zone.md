# IZ2: the zone of an export note is applied to the rows

State: partly fixed

- **Found by** the independent tester `ingest-final`, a model.
- **Symptom.** `Traffic counts (export 2026-06-16 UTC)` was stored 2 hours off.
- **Cause.** Since IY1's fix, any zone within 20 characters of `counts (` applied.
- **Fix.** In parentheses that begin with an export word, it is only a mention, so the input is refused unless an option
  settles it.
- **Test.** `tests/ingest/test_unrelated_notes.py::test_zone_of_an_export_note_is_not_applied`
- **Remainder,** found by the independent tester `last-reader`, a model: `Traffic counts [export 2026-06-16 UTC]` is still 2 hours off. The fix also refuses `Timestamps (exported in UTC)`, and lets a line `Europe/Berlin` override it.
  `test_other_spellings_of_a_note_are_read_correctly_or_refused` is expected to fail.
