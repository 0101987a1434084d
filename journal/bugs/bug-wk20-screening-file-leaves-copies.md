# WK20: Saving the screening file leaves copies, and has no backoff

State: fixed

Found by the independent tester `uptime`, a model. Three stops left 66 MB, and a full disk got an attempt every 10 s.

**Cause.** Nothing deleted the temporary file of a killed writer, or remembered a failure.

**Fix.** A worker deletes such files at its start and after a failed child. The delay after a failure grows from 20 s to an hour.

**Cost.** None.

**Test.** tests/worker/test_screening_file.py: `test_failed_save_is_not_repeated_at_once_and_removes_abandoned_copies`. The script is `uptime/stop_leaves_screening_copy.py`.
