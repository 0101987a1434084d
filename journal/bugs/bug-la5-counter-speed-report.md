# LA5: `Traffic Counter Speed Report` is stored as flows

State: fixed

- **Found by** the independent tester `last-a`, a model.
- **Symptom.** So was `Verkehrszählung - Mittlere Geschwindigkeit`, as in 0.5.0.
- **Cause.** IR5's fix took a word for the device or the survey for the quantity.
- **Fix.** That is undone.
- **Test.** `test_wide_table_of_speeds_is_not_stored_as_flows`, which failed without the fix.
