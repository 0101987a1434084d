# CN6: `splitcast feed` drops valid readings

State: fixed

**Found by** the independent tester `connectors`, a model. An export's real count `9999e0` was rejected as an error code,
and a site whose clock was 120 s behind never got the newest row. The command exited with 0.

**Cause.** The feeder posted the bare number, and took every rejection for final.

**Fix.** It writes such a value as the export does, and repeats a post that has `future` rows.

**Test.** `tests/cluster/test_feeder.py::test_future_rows_are_sent_again_and_9999_is_no_error_code`
