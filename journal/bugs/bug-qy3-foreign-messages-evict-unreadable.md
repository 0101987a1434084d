# QY3: Other operators' messages evict the unreadable ones

State: fixed

Found by the independent tester `windows`, a model, in the fix of [QT3](bug-qt3-misread-messages-are-not-kept.md). On a shared topic, 20 of 20 kept messages were gone after 12 updates.

**Cause.** One message of a dead detector caused all messages since the last reading to be saved, and the oldest of any kind were evicted.

**Fix.** Only the messages without a value, and those that were parsed with them, are saved after 2 s. Readable messages are evicted first.

**Cost.** A source that keeps 10,000 unreadable messages keeps no misread one.

**Test.** tests/sources/test_unstored_inputs.py: `test_messages_of_dead_and_other_detectors_evict_no_unreadable_one`.
