# QP3: A drop of over 32,767 messages is not reported

State: fixed

Found by the independent tester `borders`, a model. 41,000 of 42,000 messages were lost without a problem.

**Cause.** A step of over half of the range of packet ids counted as a step back.

**Fix.** Only a step back into the last 2,048 consecutive ids, or to 1, does.

**Cost.** About 3% of the drops beyond 63,000 messages still look like such a step. The reported count is modulo 65,535.

**Test.** tests/sources/test_mqtt_drops.py: `test_only_skipped_ids_of_a_counting_broker_are_drops`.
