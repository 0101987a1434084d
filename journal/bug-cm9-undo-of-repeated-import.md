# CM9: the undo that a repeated import prints leaves most of its values

State: fixed

Found by the independent tester `commands`, a model.

- **Symptom:** 19,800 of 28,800 wrong values remained.
- **Cause:** the interrupted run and its repetition were two changes. So were those of a deletion.
- **Fix:** until its last operation, a change has a digest of its command. An equal command completes that change.
- **Cost:** an import makes one more pass over its parsed readings, and holds one more operation in memory.
- **Test:** `test_repeated_command_completes_the_change_of_its_interrupted_run` in tests/storage/test_state_machine.py.
