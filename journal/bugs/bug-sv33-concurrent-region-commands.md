# SV33: concurrent `region` commands lose changes

State: fixed

- **Found by** the independent tester `membership`, a model.
- **Symptom.** 10 of 20 manifests lacked a change, and 4 still listed a removed site (`concurrent_manifest_edits.py`).
- **Cause.** Each command read and replaced the file without a lock.
- **Fix.** The MANIFEST argument locks the file for the whole command, with the lock that a site's files use.
- **Test.** `tests/cli/test_manifest_lock.py`
