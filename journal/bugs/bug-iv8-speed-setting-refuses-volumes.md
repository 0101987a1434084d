# IV8: `Speed units: km/h` refuses a wide table of volumes

State: documented refusal (docs/readings.md, "Notes")

**Found by** the independent tester `ingest-third`, a model. The error advised `--quantity speed`.

**Cause.** IW9's fix let any statement overrule a named flow.

**Failed attempt.** An exception for that form stored speeds as flows (IU1), and was undone. `--flow-unit` settles it.

A second exception, only under a heading such as `Volume report`, did the same (IT2), and was undone.

**Test.** The expected failure `tests/ingest/test_titles.py::test_remark_that_resembles_a_statement_needs_no_option`.
