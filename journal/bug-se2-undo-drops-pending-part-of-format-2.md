# SE2: an undo drops a later post's pending part of format 2

State: open, no fix possible

Found by the independent tester `store-final`, a model.

- **Symptom:** a part that 0.5.0 stored within the rows and detectors of a change was gone after its undo.
- **Cause:** format 2 does not say which post wrote a part. SD4's fix removes it, as 0.5.0 did. Keeping it would sum an undone part.
- **Test:** `test_undo_keeps_the_pending_part_of_a_later_post` in tests/compatibility/test_reading_store.py, which is expected to fail.
