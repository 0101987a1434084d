# IW11: A correction brings back the superseded parts of an earlier file

State: fixed

**Found by** the independent tester `ingest-second`, a model. One import of provisional parts, the final ones and a
correction stored 14 instead of 32, as in 0.5.0.

**Cause.** The incomplete parts of the first and third files were summed, regardless of the second.

**Fix.** A complete interval discards the incomplete parts that earlier files have of it.

**Test.** `tests/cli/test_import_parts.py::test_correction_restores_no_superseded_part`
