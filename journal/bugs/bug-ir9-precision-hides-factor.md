# IR9: a precision hides the factor of a unit

State: fixed

- **Found by** the independent tester `ingest-check`, a model.
- **Symptom.** Under `Speeds in 0.1 km/h (accuracy 0.5 km/h)`, speeds were ten times too high.
- **Cause.** IR5's fix ignored every factor in a line with a precision.
- **Fix.** Only the precision's own number is ignored.
- **Test.** `test_qualified_statement_is_refused`, which failed without the fix.
