# LA4: the footer `Unit: km/h` does not show that a wide table has speeds

State: fixed, since a note sets no value (../notes-set-no-value.md)

- **Found by** the independent tester `last-a`, a model.
- **Symptom.** Speeds were stored as flows, as in 0.5.0.
- **Cause.** IR5's fix required a heading.
- **Fix.** A statement of a unit counts too. Prose such as `Table shows average speeds` is ignored, since counting it refused `Contact us for speed data`.
- **Test.** `test_footer_names_the_quantity_of_a_wide_table`, which failed without the fix. `test_heading_with_a_remark_is_refused` is expected to fail.
