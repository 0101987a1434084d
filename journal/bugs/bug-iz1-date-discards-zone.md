# IZ1: a date in a title discards the rows' zone

State: fixed

- **Found by** the independent testers `ingest-final` and `last-reader`, both models.
- **Symptom.** `Timestamps exported in UTC for 2026-06-15` was stored 2 hours off.
- **Cause.** IY1's fix discarded any zone between an export word and one date.
- **Failed attempt.** An exception for `in` left `Timestamps exported (UTC) for 2026-06-15` wrong.
- **Fix.** A zone is ignored only in a whole cell such as `Exported 10:00 UTC` (title-statements.md). Both titles apply.
- **Test.** `tests/ingest/test_titles.py::test_title_in_an_exact_form`
