# SE2: an undo drops a later post's pending part of format 2

State: open, no fix is possible

Found by the independent tester `store-final`, a model.

- **Symptom:** a part that 0.5.0 stored within the rows and detectors of a change was gone after its undo.
- **Cause:** format 2 does not say which post wrote a part. SD4's fix removes it, as 0.5.0 did.
- **Fix:** a change without parts under any of its values has posted whole values, and so gets no pending part. That was the tester's case.
- **Open:** for a change of parts, no fix is possible. Let p be the pending part, w an overwriting one and q any other. On 0.5.0, the posts
  (w, p), (q) and the posts (w), (p, q) give the same bytes in every record. The undo must remove p in the first store, and keep it in the second.
- **Tests:** `test_undo_keeps_the_pending_part_of_a_later_post` in tests/compatibility/test_reading_store.py.

**In 0.7.0.** A redo brings the part back: `test_pending_part_of_unknown_origin_is_undone_and_redone`.
See [the design](../undo-by-request.md).

**Checked again.** The argument holds: the two stores are equal, and need different results. The third case of that test is expected to fail.
