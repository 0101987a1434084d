# QT12: A broker with a short queue withholds messages for good

State: fixed

Found by the independent tester `gaps`, a model, in the fix of PS29. With a queue of 100, 240 of 450 large messages never came.

**Cause.** A gap counted only after 500 consecutive ids.

**Fix.** After a burst of 20 messages and 64 KB, 20 suffice. A burst of 20 messages and 1 MB is followed by a new connection.

**Cost.** More connections for a feed with such bursts.

**Test.** tests/sources/test_mqtt_drops.py: `test_messages_that_a_short_queue_withholds_are_stored`.
