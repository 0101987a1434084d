# CM14: a redo that overtakes an undo leaves a mixture

State: fixed

Found by the independent tester `commands`, a model.

- **Symptom:** both exited with 0, and 14,000 of the 28,800 readings of an undone change were stored.
- **Cause:** neither sequence of operations noticed the other.
- **Fix:** a change counts the switches between undo and redo. A command that sees one stops with an error, which says to repeat it.
- **Test:** `test_undo_fails_if_a_redo_overtakes_it` in tests/storage/test_state_machine.py.
