# ST36: acknowledged parts vanish, or survive an undo

State: fixed

Found by the independent tester `storage`, a model.

- **Symptom:** Parts were gone after 2 days or an undone deletion, and an undone part was still summed.
- **Cause:** Parts had their own expiry, and belonged to no change.
- **Fix:** They are layers, and expire with their chunk. Cost: a 30 s feed stores three times as much. See write-stamps.md.
- **Test:** `test_parts_stay_as_long_as_their_readings` in tests/storage/test_state_machine.py, and
  `test_undo_keeps_later_parts_and_removes_only_its_own`.
