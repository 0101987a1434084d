# SD4: a pending part that 0.5.0 stored outlasts its undo

State: fixed

Found by the independent tester `store-followup`, a model.

- **Symptom:** An undone part of 900 was summed. A regression, in no release.
- **Cause:** Only summed parts were assigned to a change.
- **Fix:** Pending parts in a post change's rows and columns are too. Format 2 does not say who wrote them, and 0.5.0 removed them at an undo.
- **Test:** `test_undo_removes_a_pending_part` in tests/compatibility/test_reading_store.py.
