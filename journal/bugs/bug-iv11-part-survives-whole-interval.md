# IV11: A superseded part returns after a file of whole intervals

State: fixed

**Found by** the independent tester `ingest-third`, a model. An import of three files stored 61 instead of 90.

**Cause.** IW11's fix covered only intervals that were summed.

**Fix.** A whole interval also discards the parts of earlier files.

**Test.** `tests/ingest/test_periods.py::test_whole_interval_supersedes_the_part_of_an_earlier_file`
