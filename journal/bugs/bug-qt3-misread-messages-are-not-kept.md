# QT3: Messages are lost if the mapping has a wrong value field, detector or `records`

State: fixed

Found by the independent tester `gaps`, a model, in the fix of KD12. 30 of 30 were lost.

**Cause.** They equal those of dead detectors, of other operators, and of a filter, which were not kept.

**Fix.** All messages without a reading are saved while no other has had one since the start, or for 10 minutes. Those of these 10 minutes wait in memory. The tester then lost 30 messages to a mapping that was corrected within that time, so 2 s now suffice for messages of this site's detectors without a value.

**Cost.** Up to 32 MB of memory, which a restart within those minutes loses. A shared topic saves the messages of others until the first of this site, and the last messages of a burst are saved if they are of dead detectors. Both give way to unreadable ones ([QY3](bug-qy3-foreign-messages-evict-unreadable.md)).

**Test.** tests/sources/test_unstored_inputs.py: `test_messages_without_a_value_are_kept_once_no_other_has_one` and the test before it.
