# CM3: `site audit` and others create stores in an empty mount point

State: fixed

Found by the independent tester `commands`, a model.

- **Symptom:** afterwards an import was accepted, and hidden by the mount (OP6).
- **Cause:** `audit`, `plan`, `confirm-level`, `force-recovery` and `region generate-history` opened a store without the check.
- **Fix:** they make the import's check.
- **Test:** `test_command_creates_no_store_in_an_empty_mount_point` in tests/cli/test_loss_reports.py.
