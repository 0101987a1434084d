# IV8: `Speed units: km/h` refuses a wide table of volumes

State: fixed

**Found by** the independent tester `ingest-third`, a model. The error advised `--quantity speed`.

**Cause.** IW9's fix let any statement overrule a named flow.

**Fix.** That form does not.

**Test.** `tests/ingest/test_titles.py::test_consistent_remark_rejects_no_reading`
