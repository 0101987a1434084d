# LA7: more ordinary remarks are refused

State: documented refusal (docs/readings.md, "Notes")

- **Found by** the independent tester `last-a`, a model.
- **Symptom.** Examples are the footer `Flow in veh/h: 1200 (peak)` and the title `Speed output: off`. 0.5.0 read them.
- **Cause.** The fixes of IR6 and IR7 were too broad.
- **Fix.** A figure after a colon and a reference to a summary are no statement, and `output` and `monitoring` make a compound again. `Validated by manual count on DATE` may be the date of the validation, and still needs `--start`.
- **Test.** `test_summary_or_credit_needs_no_option` and `test_other_meaning_of_speed_refuses_no_wide_table`, which failed without the fix. `test_remark_that_resembles_a_statement_needs_no_option` has the expected failure.
- **Also open.** `Traffic counter with speed`, the footer `veh/h = count x 4`, and a date below a cell such as `Version 3.2` or `Traffic Data Service` need an
  option, unlike in 0.5.0. `test_ordinary_note_needs_no_option` is expected to fail.
