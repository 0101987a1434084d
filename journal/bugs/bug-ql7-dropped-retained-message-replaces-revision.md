# QL7: A dropped retained message replaces its revision

State: fixed

Found by the independent tester `feeds`, a model, in the fix of PS25. The broker's queue overflowed, and a reading of a dropped retained message was then revised from 10 to 11. After a restart it was 10, as with 0.7.0.

**Cause.** A retained message without a digest counted as published after the last connection.

**Fix.** After a drop that `DropDetector` notices, a retained message with readings up to that time adds only values that the source has not sent.

**Cost.** A real retained revision of those readings is ignored. A drop with QoS 0, or at a broker whose ids do not show it, is not noticed.

**Test.** tests/sources/test_mqtt_drops.py: `test_dropped_retained_message_does_not_replace_its_revision`.
