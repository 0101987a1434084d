# OU6: a CSV of over 32 MiB is cut off

State: fixed

- **Found by** the independent tester `outputs`, a model.
- **Symptom.** 96,000 wide rows got 200, and the connection ended after 0.3 of 38 MB.
- **Cause.** Only rows were limited, and the server aborts a response above its memory limit.
- **Fix.** A file of over 28 MiB gets a 400 that says to request it in parts. It cannot be served whole within the
  memory limit, since responses are not streamed.
- **Test.** `tests/api/test_archive_endpoints.py::test_csv_that_the_server_would_cut_off_is_refused`
