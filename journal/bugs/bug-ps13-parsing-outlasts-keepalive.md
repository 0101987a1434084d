# PS13: Parsing outlasts the MQTT keepalive

State: fixed

Found by the independent tester `sources`, a model. At 20,000 detectors, the same 20 messages returned for ever.

**Cause.** One thread ran the connection and parsed a whole batch.

**Fix.** The connection has its own thread, and a batch has at most about 250 KB. The script stores 25 of 25 messages of 41 MB without a lost connection.

**Cost.** One thread.

**Test.** tests/sources/test_waiting_inputs.py: `test_slow_parsing_keeps_the_connection`.
