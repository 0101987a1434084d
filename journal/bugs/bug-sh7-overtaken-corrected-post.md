# SH7: SF1 recurs if a small correction overtakes the corrected post

State: fixed

Found by the independent tester `last-store`, a model.

- **Symptom:** an undo deleted 86,399 of 86,400 readings that a later post had sent. A regression of SE4's fix.
- **Cause:** that post changed nothing, so all of its cells joined the change, also those that the change had added.
- **Fix:** a repeated cell joins a change only where a value was replaced.
- **Cost:** the readings that a wrong post added stay after its undo if it was repeated without a key, as in 0.5.0.
- **Test:** `test_undo_keeps_a_corrected_file_that_a_small_correction_has_overtaken` in tests/storage/test_state_machine.py.
