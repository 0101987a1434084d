# PS3: A restart stores a directory's expired files again

State: fixed

Found by the independent tester `uptime`, a model. 6,912 expired readings returned, among them a deleted and a corrected one, and never expired again.

**Cause.** Retention deleted the record of sent values, so each old value looked new.

**Fix.** Retention records the span of each source's expired values. The source's values in that span are ignored, unless their cell still has a record. For a store of 0.7.0, the span ends at its `expiry_end`.

**Cost.** A file that is added later for such a time is ignored too. `site import` stores it.

**Test.** tests/sources/test_repeated_values.py: `test_values_that_expired_in_format_4_stay_removed`.
