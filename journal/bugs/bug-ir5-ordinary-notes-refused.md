# IR5: ordinary titles and footers are refused

State: documented refusal (docs/readings.md, "Notes")

- **Found by** the independent tester `ingest-check`, a model.
- **Symptom.** Examples were `Status,Validated` above `Counted on,DATE`, a row of directions below a unit, `Speeds rounded to 0.1 km/h` and the footer `Contact us for speed data`.
- **Cause.** The fixes of CZ1, CZ3, IT8 and IT10 were too broad.
- **Fix.** A date with its own key has no label above it (LA6), an answer below needs a row of as many cells, and a precision is no factor. A footer names a quantity only as a heading, and a conversion is no mention (LA3, LA4). `Flows in veh/h,N` and `Velocity Traffic Ltd` above a wide table still need an option, like the remarks of IV8.
- **Test.** `test_title_in_an_exact_form`, `test_date_of_a_title_is_that_of_a_daily_table` and `tests/ingest/test_footers.py`, which failed without the fix. `test_remark_that_resembles_a_statement_needs_no_option` has the expected failure.
