# OU8: a long CSV export gets 503, and so do other queries

State: fixed

- **Found by** the independent tester `outputs`, a model.
- **Symptom.** One detector's CSV over 34 days always got 503, and meanwhile so did `/v1/actuals`.
- **Cause.** All queries shared one queue with a timeout of 5 s.
- **Fix.** CSV exports of the archive have their own queue, with a timeout of 60 s.
- **Test.** `tests/api/test_archive_endpoints.py::test_long_csv_export_delays_no_other_query`
