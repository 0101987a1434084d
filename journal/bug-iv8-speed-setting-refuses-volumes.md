# IV8: `Speed units: km/h` refuses a wide table of volumes

State: fixed

**Found by** the independent tester `ingest-third`, a model. The error advised `--quantity speed`.

**Cause.** IW9's fix let any statement overrule a named flow.

**Fix.** That form is a setting if the title has a heading of flows, such as `Volume report`, and none of another
quantity. The word `count` does not suffice, since any survey may be called a count.

**Failed attempt.** An exception wherever the title named a flow stored speeds as flows (IU1).

**Test.** `tests/ingest/test_titles.py::test_remark_that_resembles_a_statement_needs_no_option`
