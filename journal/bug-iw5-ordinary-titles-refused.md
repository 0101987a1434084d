# IW5: Ordinary titles and summaries refuse a file

State: fixed

**Found by** the independent tester `ingest-second`, a model. `ADT: 12500`, `Imperial Highway`, `generated_at: ...Z`,
`Speed limit - 30 mph` and a summary under `Speed (mph),Count` needed an option.

**Cause.** Names counted as zones or units, forms were missing, and a label in a footer counted as a statement.

**Fix.** Such names count only where a zone or unit would stand, the forms are added, and a footer needs a sentence or a
key. Other wordings fall under IY8.

**Test.** `tests/ingest/test_titles.py::test_title_in_an_exact_form`
