# QE15: The zeros of a feed whose clock is ahead are dropped

State: open

Found by the independent tester `pulls`, a model, in the fix of QE6. A message with two future parts of 0 was acknowledged and lost.

**Cause.** Zeros at several future times counted as padding.

**First fix.** They do only if the document also has past readings, or they span over 15 minutes.

**Cost.** None.

**Test.** tests/sources/test_directory_and_mqtt_sources.py: `test_future_zeros_of_a_feed_that_is_ahead_are_stored`.

**Still open.** When the clock reaches the first part, that part is a past reading, so the second counts as padding. tests/sources/test_early_zero_parts.py shows it.
