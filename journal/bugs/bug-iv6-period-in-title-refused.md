# IV6: `Fahrzeuge pro 15 Minuten` refuses a 15-minute file

State: fixed

**Found by** the independent tester `ingest-third`, a model. So did `Vehicles per 15-minute interval`.

**Cause.** IW2's fix made these mentions, but they were not understood.

**Fix.** Vehicles per a number of minutes are parsed, and compared with the rows.

**Test.** `tests/ingest/test_titles.py::test_title_in_an_exact_form`
