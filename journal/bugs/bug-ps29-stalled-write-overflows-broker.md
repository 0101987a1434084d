# PS29: A write that stalls for 1.5 s loses messages at the broker

State: fixed

It is the rest of [PS21](bug-ps21-one-message-per-detector.md), which the independent tester `feeds`, a model, showed as [QL6](bug-ql6-broker-drops-are-not-reported.md). With the worker paused twice for 2 s and the source once for 8 s, `sources/mqtt_backlog_at_large_site.py` stored 14,773 of 20,000 readings.

**Cause.** With MQTT 3.1.1, Mosquitto sends 20 unacknowledged messages and queues 1,000.

**Fix.** The source asks for a window of 20,000 with MQTT 5, and its receiving thread drains the broker meanwhile. The same run stores 20,000 of 20,000. [mqtt-window.md](../mqtt-window.md) has the options. The receipts now cover that window.

**Cost.** See that entry. A broker without MQTT 5 keeps the old bound.

**Test.** tests/sources/test_mqtt_drops.py: `test_no_message_is_dropped_while_a_write_stalls`, and the three tests after it.
