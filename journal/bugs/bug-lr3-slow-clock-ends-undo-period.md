# LR3: a change by a clock that is 90 days behind cannot be undone

State: fixed

Found by the independent tester `longrun`, a model. 0.5.0 has it too.

- **Symptom:** a post overwrote imported readings, and its change was final an hour after the clock was corrected.
- **Cause:** the undo period began at the writer's time, while retention measures it up to the newest reading.
- **Fix:** it begins no earlier than the newest chunk that the store had at the change's last write.
- **Rejected:** the change's stamp. Stamps stay ahead after a clock was, so no later change would become final until that time.
- **Cost:** a change that is made while the store has readings less than 90 days ahead stays undoable until 90 days after those (SM1).
- **Test:** `test_change_by_a_clock_that_is_behind_keeps_its_undo_period` in tests/storage/test_state_machine.py, which failed without the fix.
