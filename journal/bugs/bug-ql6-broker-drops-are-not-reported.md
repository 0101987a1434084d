# QL6: The messages that a broker drops are not reported

State: fixed

Found by the independent tester `feeds`, a model, with the script of PS21 on a busy machine. It stored 19,952 of 20,000 readings, and no more in the next 30 s. The broker's log had the drop, and the site had no problem.

**Cause.** The site acknowledges no message while it writes readings, which took 0.2 to 1 s at 20,000 detectors in a run without a loss. At 667 messages per second, Mosquitto's default queue of 1,000 is full after 1.5 s. The promise excludes a full queue, but `source_behind` needs a backlog of 30 s, so nothing showed the loss.

**Fix.** Mosquitto uses a packet id for each dropped message too. `DropDetector` reports `source_dropped` if ids are skipped after 500 consecutive ones. The docs state a size for the queue. The loss itself was then fixed as [PS29](bug-ps29-stalled-write-overflows-broker.md), with MQTT 5.

**Cost.** One call per message, which [source-state.md](../source-state.md#cost) includes. A broker that assigns ids only when it sends, or a queue of under 500 messages at a new connection, shows no drop. The report needs a later message.

**Test.** tests/sources/test_mqtt_drops.py: `test_overflow_of_the_brokers_queue_is_reported`.
