# IN10: Values go to the wrong detector, and titles are taken for the header

State: fixed

**Found by** the independent tester `feeds`, a model. `a (ramp)` replaced `a`, lane 1 under a merged cell was stored as
the road, and `From,08:00,To,12:00` refused a file.

**Cause.** Brackets were stripped from every label, unnamed columns were dropped, and the first plausible line was the
header.

**Fix.** `ingest/header_row.py` prefers a later header unless a reading comes between the two, and joins rows of labels
with the header. Of a detector's several columns, the bare id wins, then a total or the target quantity. A tie is
refused.

**Tests.** `tests/ingest/test_evidence_scope.py`.

**Limit.** Looking for later headers took 11 s in a request of 200,000 header-like lines. A request is now refused after
30,000 cells in rows without a timestamp (`test_request_of_header_like_lines_is_refused`).
