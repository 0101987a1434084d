# PS21: A large site cannot keep up with one message per detector

State: fixed

Found by the independent tester `sources`, a model. 7,899 of 20,000 readings were stored, and no problem was reported.

**Cause.** The broker sends 20 messages at a time, and each batch waited for a write of the whole chunk. Parsing took 1.1 ms per message.

**Fix.** A burst is saved unparsed and acknowledged. Up to 2,000 queued messages then share a write, and with a mapping are parsed as one input if they concern different readings. `source_behind` reports a backlog of 30 s. The script stores 20,000 of 20,000, in one run of 60 s.

**Cost.** A burst passes through the store and the replicas' log, up to 32 MB. Messages without a mapping are still parsed one at a time.

**Test.** tests/sources/test_directory_and_mqtt_sources.py: `test_burst_is_acknowledged_unparsed_and_shares_writes`.
