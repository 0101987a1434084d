# CM11: a kill after the first step hides `readings_lost`

State: fixed

Found by the independent tester `commands`, a model.

- **Symptom:** 240 readings were absent after a restore, and nothing said so.
- **Cause:** the first saved step erased the neighbor's evidence up to 0.5 s before the finding was saved.
- **Fix:** the step thread saves a new finding first.
- **Test:** `test_loss_is_saved_before_the_first_step_erases_its_evidence` in tests/end_to_end/test_data_faults.py.
