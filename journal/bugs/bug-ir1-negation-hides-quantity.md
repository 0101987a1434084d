# IR1: a direction or remark after a unit lets speeds be stored as flows

State: fixed

- **Found by** the independent tester `ingest-check`, a model.
- **Symptom.** It happened under `Unit: km/h` with a next row `,N,S` or `Not validated`.
- **Cause.** IT8's fix made such a statement a mention, and only statements show the quantity.
- **Fix.** Statements are found as before that fix. A negation only keeps one from applying, so it can cause a refusal but cannot remove one.
- **Test.** `test_wide_table_of_speeds_is_not_stored_as_flows`, which failed without the fix.
