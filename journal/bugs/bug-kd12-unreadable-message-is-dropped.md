# KD12: An unreadable MQTT message is dropped

State: fixed

The documents of 0.7.0 admitted it. A wrong mapping or a changed format lost every message until the operator corrected the source.

**Cause.** The message was acknowledged, since it would otherwise block the broker's queue.

**Fix.** The source saves its last 10,000 such messages, up to 32 MB, and those whose rows were all rejected. With other options it reads them again, newest first. They only fill readings that no other message has sent, since a later repetition leaves no source time to compare.

**Cost.** A write for each batch with such a message, and that space in the store. A revision in such a message is not applied. [QT3](bug-qt3-misread-messages-are-not-kept.md) adds the messages that merely give no reading.

**Test.** tests/sources/test_unstored_inputs.py: `test_unreadable_messages_are_stored_once_the_mapping_is_corrected`.
