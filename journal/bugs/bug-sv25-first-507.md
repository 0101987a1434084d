# SV25: the first 507 raises no alert

State: fixed

- **Found by** the independent tester `clients`, a model.
- **Symptom.** With real Prometheus, no alert in 30 scrapes (`alert_first_507.py`).
- **Cause.** The series began at 1, so `increase()` was 0.
- **Fix.** It is exported as 0 from the start.
- **Test.** `tests/api/test_disk_errors.py::test_counter_of_507_exists_before_the_first_one`
