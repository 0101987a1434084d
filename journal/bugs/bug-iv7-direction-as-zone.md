# IV7: `Verkehrsdaten Hauptstraße (West)` is taken for a zone

State: fixed

**Found by** the independent tester `ingest-third`, a model. The file was refused.

**Cause.** IW1's fix found `date` inside a word, and had no exception for `West`.

**Fix.** Both are corrected.

**Test.** `tests/ingest/test_titles.py::test_title_in_an_exact_form`
