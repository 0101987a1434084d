# WK2: A source drops a new detector's readings until the history has loaded

State: fixed

Found by the independent tester `quorum`, a model. An MQTT source acknowledged 9 of 100 messages without storing them.

**Cause.** Sources used the engine's configuration, which changes only once the new history is ready.

**Fix.** They use the posts' configuration. That alone still lost 3 of 100 messages, which arrived before the server had reloaded its files. So the worker makes its server reload them before it confirms a poll.

**Cost.** One round trip to the server per poll.

**Test.** tests/end_to_end/test_configuration_changes.py: `test_source_stores_a_new_detector_before_its_history_is_loaded`. The script is `quorum/mqtt_drops_new_detector.py`.
