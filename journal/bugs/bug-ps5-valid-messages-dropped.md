# PS5: Valid MQTT messages are acknowledged and dropped

State: fixed

Found by the independent tester `sources`, a model. 10 of 10 queued messages were lost before a retained table, 3 of 3 at a new record version, and 10 of 10 with a clock that was behind.

**Cause.** A message counted as finished once it was parsed, whatever was rejected.

**Fix.** `DocumentReader.find_wait` decides whether an input is finished. A message that waits is saved in the reading store before its acknowledgment, and is stored later at its own source time. The site tables are saved there too. A URL keeps its unmatched records in the same way, and a reply whose `Date` shows that the clock is behind.

**Cost.** Up to 64 MB per source in the store. Beyond that, the oldest are dropped and reported. A message that is unreadable is still dropped.

**Test.** tests/sources/test_waiting_inputs.py: `test_messages_beyond_the_window_wait_for_their_table_across_a_restore`.
