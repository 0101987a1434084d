# TC2: `region suggest-links | region add` deadlocks

State: fixed

Found by the independent tester `tool-changes`, a model.

- **Symptom:** 4 of 8 pipelines hung. A regression of SV33, in no release.
- **Cause:** `suggest-links` waited for the manifest's lock, which `add` held while it read the pipe.
- **Fix:** it takes none, since the manifest is replaced atomically.
- **Test:** `test_link_suggestions_do_not_wait_for_the_command_that_reads_them` in tests/cli/test_manifest_lock.py.
