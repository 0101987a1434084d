# IV9: Footers that confirm local time refuse the file

State: partly fixed

**Found by** the independent tester `ingest-third`, a model. Examples are `Times are local (CET/CEST)` and `Times
adjusted for daylight saving`.

**Cause.** IW6's fix compared each half of the pair, and kept every mention of daylight saving.

**Fix.** A pair is compared as one.

**Failed attempt.** Ignoring the second form caused IU2, and was undone. It needs `--time-zone`.

**Tests.** `tests/ingest/test_titles.py` (`test_consistent_remark_*`, and the expected failure `test_remark_that_*`).
