# SL2: a second restore into an empty `state/` hides a loss

State: fixed

Found by the independent tester `store-last`, a model.

- **Symptom:** four days were absent, without a problem.
- **Cause:** the first restore had moved the marker's evidence into `state/`.
- **Fix:** the marker stays unless the restore has reached its version.
- **Test:** `test_second_restore_before_the_start_hides_no_loss` in tests/cli/test_loss_reports.py.
