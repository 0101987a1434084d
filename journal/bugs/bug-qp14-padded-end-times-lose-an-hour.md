# QP14: A padded table with end times loses its last hour

State: fixed

Found by the independent tester `borders`, a model, and by reading, in the second fix of [PS28](bug-ps28-restart-stores-padding.md). 59 of 180 readings were missing.

**Cause.** The test for rows that had not ended also ran before end times were converted to starts.

**Fix.** It applies only to aligned rows.

**Cost.** None.

**Test.** tests/sources/test_padding.py: `test_end_times_that_had_passed_at_the_upload_are_stored`.
