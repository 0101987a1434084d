# QJ4: The padding after a row that has waited is stored

State: fixed

Found by the independent tester `tables`, a model. A file with one future row with traffic and 13 later zeros had all of them stored.

**Cause.** Since 960a3695, a retry takes no span of up to 15 minutes for padding.

**Fix.** A retry treats later zeros as readings only if the rows that waited were all zeros too.

**Cost.** With a clock over 3 minutes behind, measured zeros at the end of a file that also had future traffic count as padding.

**Test.** tests/sources/test_open_waiting_bugs.py: `test_padding_after_a_row_that_has_waited_is_not_stored`.
