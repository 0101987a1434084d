# SR2: a retry stores a row in a period that was deleted since its first attempt

State: fixed

Found by a model, with the seeds 50714 and 60193 of tests/storage/test_store_model.py.

- **Symptom:** a row that the first attempt lacked was stored, although a retry takes effect at the time of that attempt. No reading is lost,
  and no deleted one returns.
- **Cause:** a deletion writes tombstones only for the rows and detectors that a chunk has.
- **Open:** a fix needs a record of the deleted span, which each retry, undo and restore would have to consult.
- **Test:** `test_retry_adds_no_row_to_a_period_that_was_deleted_since` in tests/storage/test_parts.py, which is expected to fail.

**In 0.7.0.** A key with other rows now gets 409, so a retry adds no row: `test_key_stores_no_other_row_among_later_parts_or_deletions`.
That test replaces the expected failure. See [the design](../undo-by-request.md).
