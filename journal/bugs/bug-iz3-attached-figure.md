# IZ3: a figure after a hyphen becomes the rows' unit

State: fixed

- **Found by** the independent testers `ingest-final` and `last-reader`, both models.
- **Symptom.** `High Street-30 mph zone` stored 50 km/h as 80.5.
- **Cause.** A unit applied unless a rule recognized a figure, and IY2's fix took attached digits for a road's number.
- **Failed attempt.** A narrower pattern for road numbers left `High Street-30 (mph)` wrong.
- **Fix.** Only exact forms apply (title-statements.md). The first title is read, and the second names `--speed-unit`.
- **Test.** `tests/ingest/test_titles.py` (`test_title_in_an_exact_form`, `test_mention_*`)
