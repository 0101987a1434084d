# IR3: `Approved by County Council on` dates a daily table

State: fixed

- **Found by** the independent tester `ingest-check`, a model.
- **Symptom.** A day was stored under the date of the approval.
- **Cause.** IT10's exception for `count` matched the start of other words.
- **Fix.** It matches whole words, and the earlier form of two words after `by` has no exception.
- **Test.** `test_unrelated_date_is_not_that_of_a_daily_table`, which failed without the fix.
