# IW5: Ordinary titles and summaries refuse a file

State: open, attempt failed

**Found by** the independent tester `ingest-second`, a model. `ADT: 12500`, `Imperial Highway`, `generated_at: ...Z`,
`Speed limit - 30 mph` and a summary under `Speed (mph),Count` needed an option.

**Cause.** Names counted as zones or units, forms were missing, and a label in a footer counted as a statement.

**Fix.** The export line, the limit and the summary are read.

**Failed attempt.** Exceptions for names such as `ADT` and `Imperial` dropped real zones and units (IV3, IV4), and were
undone. Such titles need the option that the error names, and are expected failures of the test.

**Test.** `tests/ingest/test_titles.py::test_title_in_an_exact_form`
