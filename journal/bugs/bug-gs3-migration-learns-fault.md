# GS3: An upgrade learns a fault from the weeks before the window as the envelope

State: fixed

**Cause.** The migration learned all 21 days before the window, without the check that excludes a deviating day.

**Fix.** It learns the first 7. The window's days then widen the envelope unless they deviate.

**Test.** tests/history/test_envelope.py: `test_migration_learns_no_fault_that_began_before_the_window`, which failed for onsets 4 and 12 days before the window.
