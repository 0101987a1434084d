# CF16: a date on which the clocks skip midnight is refused

State: fixed

- **Found by** the independent tester `settings`, a model.
- **Symptom.** In America/Santiago, `/v1/archive?start=2026-09-06` gave 400 (`archive_rejects_date.py`).
- **Cause.** A date was read as its local 00:00, there and in the options of commands.
- **Fix.** `parse_local_time` reads a date as the first moment of that day, and the archive uses it.
- **Test.** `test_date_is_its_first_moment_if_midnight_is_skipped_or_repeated`
