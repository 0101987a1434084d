# ST16: a restore takes a rolled-back store for the newer one

State: fixed

Found by the independent tester `operations`, a model.

- **Symptom:** The backup's 720 corrections and deletions were reverted without a message.
- **Cause:** It compared the version counters of diverged histories.
- **Fix:** It compares the stamps of each cell. See write-stamps.md.
- **Test:** tests/storage/test_store_model.py.
