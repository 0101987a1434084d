# IZ2: the zone of an export note is applied to the rows

State: fixed

- **Found by** the independent testers `ingest-final` and `last-reader`, both models.
- **Symptom.** `Traffic counts (export 2026-06-16 UTC)` was stored 2 hours off.
- **Cause.** Since IY1's fix, any zone within 20 characters of `counts (` applied.
- **Failed attempt.** An exception for `(export` missed `[export`, and let a second zone override a real statement.
- **Fix.** Only exact forms apply (title-statements.md). These titles are refused, as is one with two different zones.
- **Cost.** They need `--time-zone`, unlike in 0.5.0 (IY8).
- **Test.** `tests/ingest/test_titles.py::test_mention_needs_its_option`
