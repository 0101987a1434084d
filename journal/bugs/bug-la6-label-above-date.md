# LA6: a calibration date in a row of a title dates a daily table

State: fixed

- **Found by** the independent tester `last-a`, a model.
- **Symptom.** It happened under `Status,Last calibration` and `OK,DATE`, as in 0.5.0.
- **Cause.** IR5's exceptions for values and keys also matched labels and the names of sites.
- **Fix.** The exception for values is undone, and a key such as `Survey` must end its cell.
- **Test.** `test_unrelated_date_is_not_that_of_a_daily_table`, which failed without the fix.
