# QC1: Commands write files that the running earlier release rejects

State: open

Found by the independent tester `tools`, a model. A closure was not served, and a revoked token kept working.

**Cause.** `edit_versioned_site` does not check the release of a running site.

**Test.** tests/compatibility/test_earlier_releases.py: `test_command_writes_no_setting_that_the_running_release_rejects`. The scripts are in [experiments/finds/tools](../experiments/finds/tools/FINDS.md).
