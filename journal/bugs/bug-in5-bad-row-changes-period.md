# IN5: One bad row makes parts count as whole intervals

State: fixed

**Found by** the independent tester `feeds`, a model. With `status=fault` in one :30 row, a healthy detector was stored
as 10, not 22.

**Cause.** Rejected rows were dropped before the spacing was measured.

**Fix.** A rejected row with a time and a detector stays as a marked sample until the periods are inferred. A row that
lacks one of the two counts as a possible part.

**Tests.** `tests/ingest/test_periods.py` (`test_bad_row_*`, `test_future_row_*`) and `tests/ingest/test_round_trip.py`.
