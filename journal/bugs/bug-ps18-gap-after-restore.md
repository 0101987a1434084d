# PS18: The gap between a backup and a new start is never requested

State: fixed

Found by the independent tester `sources`, a model. 1,434 readings stayed missing.

**Cause.** The position was only the newest reading.

**Fix.** The store keeps the first time that a source has requested. A restore of an older position adds the gap between them, and restarts the source.

**Cost.** None of its own. [source-state.md](../source-state.md#cost) has that of all fixes together.

**Test.** tests/sources/test_catch_up.py: `test_restore_after_a_start_requests_the_gap_since_the_backup`.
