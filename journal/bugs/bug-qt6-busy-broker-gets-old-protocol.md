# QT6: A broker that is slow at the first attempt gets MQTT 3.1.1

State: fixed

Found by the independent tester `gaps`, a model, in the fix of PS29. A short stall then lost 2,980 of 4,000 messages.

**Cause.** Silence or a closed connection counted as a refusal of the version.

**Fix.** Unless the broker has refused the version by name, MQTT 5 is tried again once the older one has been accepted.

**Cost.** Two more connections, and up to 10 s, at an old broker that does not answer properly.

**Test.** tests/sources/test_mqtt_drops.py: `test_only_a_broker_without_version_5_gets_version_3_1_1`.
