# CZ3: a footer with a road and a rate is ignored

State: fixed, since a note sets no value (../notes-set-no-value.md)

- **Found by** the independent tester `closing-review`, a model.
- **Symptom.** With `Flows on Main Street in veh/h`, 15-minute flows were 4 times too high, as in 0.5.0. `Data recorded in UTC` was ignored too.
- **Cause.** A footer counted only in the exact form of a statement, and a padded one that began with a digit was not examined.
- **Fix.** Any explicit unit in a footer is a mention, unless it is a figure, heads a summary, or the column has a unit (`ingest/footers.py`).
  So is a zone after a preposition.
- **Open.** A unit directly after a number, as in `Telpunt 12 mvt/u`, equals a figure such as `Ochtend 1200 mvt/u`. Refusing both would refuse most summaries.
- **Tests.** `tests/ingest/test_footers.py`, which failed without the fix, and the expected failure `test_footer_that_resembles_a_figure_is_refused`.
