# IV9: Footers that confirm local time refuse the file

State: fixed

**Found by** the independent tester `ingest-third`, a model. Examples are `Times are local (CET/CEST)` and `Times
adjusted for daylight saving`.

**Cause.** IW6's fix compared each half of the pair, and kept every mention of daylight saving.

**Fix.** A pair is compared as one. The second form means local time if it is a whole line, and no `No` follows.

**Failed attempt.** Ignoring that form within a line caused IU2.

**Tests.** `tests/ingest/test_titles.py` (`test_consistent_remark_*`, `test_remark_that_*`).
