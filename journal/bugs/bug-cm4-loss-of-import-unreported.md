# CM4: a rollback of imported readings is not reported

State: fixed

Found by the independent tester `commands`, a model.

- **Symptom:** 5,520 imported readings were absent, without `readings_lost`.
- **Cause:** only posts and starts advanced the marker outside `state/`.
- **Fix:** commands advance it too. They do not create it, because the site's user must be able to write it.
- **Test:** `test_rollback_of_an_import_is_reported` in tests/cli/test_loss_reports.py.
