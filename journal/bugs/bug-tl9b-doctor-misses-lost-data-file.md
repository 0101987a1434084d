# TL9b: doctor calls a store without its data file intact

State: fixed

Found by the independent tester `tools`, a model.

- **Symptom:** the site refused to start, while doctor said "state: intact".
- **Cause:** doctor skipped a store without a data file, although its marker showed commits.
- **Fix:** a marker counts as a store.
- **Test:** `test_doctor_reports_a_marker_without_its_data_file` in tests/cli/test_changes.py.
