# IV9: Footers that confirm local time refuse the file

State: fixed

**Found by** the independent tester `ingest-third`, a model. Examples are `Times are local (CET/CEST)` and `Times
adjusted for daylight saving`.

**Cause.** IW6's fix compared each half of the pair, and kept every mention of daylight saving.

**Fix.** A pair is compared as one, and the second form is ignored. Other wordings fall under IY8.

**Test.** `tests/ingest/test_titles.py::test_consistent_remark_rejects_no_reading`
