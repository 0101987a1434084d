# IW5: Ordinary titles and summaries refuse a file

State: documented refusal (docs/readings.md, "Notes")

**Found by** the independent tester `ingest-second`, a model. `ADT: 12500`, `Imperial Highway`, `generated_at: ...Z`,
`Speed limit - 30 mph` and a summary under `Speed (mph),Count` needed an option.

**Cause.** Names counted as zones or units, forms were missing, and a label in a footer counted as a statement.

**Fix.** The export line, the limit and the summary are read. So are, in a line without a word for time, `ADT` or `Mst.`
before a number and `BRT` before a word such as `corridor`. `Imperial` or `Knots` before a type of road is a name.

**Failed attempt.** Counting such words only in some contexts dropped real zones and units (IV3, IV4). Now they count
everywhere but in these forms.

**Open.** `MDT Traffic Data` may be an agency's data or data in Mountain Daylight Time. The two files are identical, so
it needs `--time-zone`.

**Test.** `tests/ingest/test_titles.py::test_title_in_an_exact_form`, which has the expected failure.
