# SK11: the feed clears the report of a lost history that was posted

State: open, not reached

Found by the independent tester `store-review`, a model.

- **Symptom:** 21,420 readings were absent, and the report ended within 4 s.
- **Cause:** no marker has the period that a lost post covered.
- **Open:** a report that never ends by itself would fix it, but the manual promises that it ends when its period is sent again.
- **Test:** the posted case of `test_later_import_and_backlog_end_no_loss_of_history` in tests/cli/test_loss_reports.py, which is expected to fail.
