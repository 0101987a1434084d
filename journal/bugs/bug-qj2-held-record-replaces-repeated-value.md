# QJ2: A URL's held record replaces a value that a later reply has repeated

State: fixed

Found by the independent tester `tables`, a model. The values 10, 11 with an unknown record version, and 10 were stored as 11.

**Cause.** `UrlPuller` records no repetitions while it holds documents.

**Fix.** A URL records its repetitions while it holds documents, as an MQTT source does.

**Cost.** A write for each such poll.

**Test.** tests/sources/test_open_waiting_bugs.py: `test_held_record_replaces_no_value_that_a_later_reply_has_repeated`.
