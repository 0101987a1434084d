# ST9: an undo deletes parts that the change never touched

State: fixed

Found by the independent tester `operations`, a model.

- **Symptom:** The second halves of 720 intervals stayed pending for good.
- **Cause:** An undo deleted all parts in the bounding box of its change.
- **Fix:** Parts are layers of the change that wrote them. See write-stamps.md.
- **Test:** `test_undo_keeps_later_parts_and_removes_only_its_own` in tests/storage/test_state_machine.py.
