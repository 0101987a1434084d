# QE4: After an upgrade, a young source ignores old files

State: fixed

Found by the independent tester `pulls`, a model, in the first fix of PS3. 10 of 10 readings of a backfill were ignored.

**Cause.** A store of format 4 was assumed to have expired all earlier values.

**Fix.** That is assumed only if the source has values within a week after `expiry_end`.

**Cost.** A source that was down for that week can revive expired values once. One that has lost values in format 4 still ignores all earlier times.

**Test.** tests/sources/test_repeated_values.py: `test_values_that_expired_in_format_4_stay_removed`.
