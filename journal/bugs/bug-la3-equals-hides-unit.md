# LA3: `=` or `not` in a footer hides its unit

State: fixed

- **Found by** the independent tester `last-a`, a model.
- **Symptom.** With `Unit: veh/h (blank = no data)`, flows were 4 times too high, as in 0.5.0.
- **Cause.** IR5's fix took any such line for a legend.
- **Fix.** That is undone, so the legend `vph = vehicles per hour` needs `--flow-unit`.
- **Test.** `test_note_on_the_rows_needs_its_option`, which failed without the fix.
