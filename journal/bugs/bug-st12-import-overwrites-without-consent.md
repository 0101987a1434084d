# ST12: an import overwrites concurrent posts without asking

State: fixed

Found by the independent tester `operations`, a model.

- **Symptom:** 100 readings that were posted after the count were replaced, with exit status 0.
- **Cause:** The count and the write were separate.
- **Fix:** Without consent, each operation leaves other values in place. The command stores the rest, and fails with their number.
- **Test:** `test_import_without_consent_keeps_a_concurrent_post` in tests/cli/test_changes.py.
