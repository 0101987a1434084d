# QC1: Commands write files that the running earlier release rejects

State: fixed

Found by the independent tester `tools`, a model. A closure was not served, and a revoked token kept working.

**Cause.** `edit_versioned_site` does not check the release of a running site.

**Fix.** `edit_versioned_site` refuses while the store of a running site has an earlier format, as the commands that write readings do. Revoking and rotating tokens add no field, so they still work.

**Cost.** A command at a running site opens the reading store.

**Test.** tests/compatibility/test_earlier_releases.py: `test_command_writes_no_setting_that_the_running_release_rejects`, and the test after it. The script is in [experiments/finds/tools](../experiments/finds/tools/FINDS.md).
