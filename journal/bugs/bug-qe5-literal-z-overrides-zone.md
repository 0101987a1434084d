# QE5: A literal `Z` overrides a stated time zone

State: fixed

Found by the independent tester `pulls`, a model, in the first fix of QB15. 480 readings were shifted after an upgrade.

**Cause.** The fix ignored `time_zone`.

**Fix.** A stated zone takes precedence.

**Cost.** None of its own. [source-state.md](../source-state.md#cost) has that of all fixes together.

**Test.** tests/ingest/test_mappings.py: `test_literal_z_of_a_time_format_is_utc`.
