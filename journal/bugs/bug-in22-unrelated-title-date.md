# IN22: An unrelated date in a title dates a daily table

State: fixed, since a note sets no value (../notes-set-no-value.md)

**Found by** a model, in a review of the new rules for titles. A daily table without a date of its own, under `Calibrated
2024-01-20`, is stored under that date, as in 0.5.0.

**Cause.** The only date of a title applies unless a word for an export precedes it.

**Fix.** A date does not apply directly after a listed word such as `calibrated`, `service` or `version`
(`ingest/title_dates.py`). The table is refused, and `--start` gives its date.

**Open.** Any other label, such as the Finnish `Huolto 2024-01-20`, has the form of a site's name before the table's
date. No rule can tell them apart without knowing the word, and refusing both would stop files that 0.5.0 read correctly.
A label after the date, or above a date in the first cell without a colon, is not noticed either.

**Failed attempt.** Counting every past participle refused names such as `Ringsted` (IT11).

**Test.** `tests/ingest/test_titles.py::test_unrelated_date_is_not_that_of_a_daily_table`, which has the expected failure.
