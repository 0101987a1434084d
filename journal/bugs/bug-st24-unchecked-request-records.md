# ST24: a corrupt key record passes doctor and backup

State: fixed

Found by the independent tester `operations`, a model.

- **Symptom:** 32,768 posts later, every post with a key got 507, also after a restore.
- **Cause:** The verification read no request record.
- **Fix:** It reads every record, and accounts for every key. A restore rebuilds the request numbers.
- **Test:** `test_verification_covers_every_kind_of_record` in tests/storage/test_salvage.py.
