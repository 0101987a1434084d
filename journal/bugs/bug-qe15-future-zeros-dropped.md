# QE15: The zeros of a feed whose clock is ahead are dropped

State: fixed

Found by the independent tester `pulls`, a model, in the fix of QE6. A message with two future parts of 0 was acknowledged and lost.

**Cause.** Zeros at several future times counted as padding.

**First fix.** They do only if the document also has past readings, or they span over 15 minutes.

**Cost.** None of its own. [source-state.md](../source-state.md#cost) has that of all fixes together.

**Test.** tests/sources/test_directory_and_mqtt_sources.py: `test_future_zeros_of_a_feed_that_is_ahead_are_stored`.

**Second fix.** When the clock reached the first part, that part was a past reading, so the second counted as padding. Past readings now count only at the first read, and only if the zeros reach over
3 minutes ahead. So padding in a table's last 3 minutes is stored, unless the table is replaced. tests/sources/test_early_zero_parts.py failed without it.
