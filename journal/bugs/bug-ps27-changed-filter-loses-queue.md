# PS27: A changed topic filter abandons the broker's queue

State: fixed

Found by the independent tester `sources`, a model. It was a lead from reading, which the test confirmed.

**Cause.** The client id was a digest of the filter.

**Fix.** The store keeps the first client id and the filters. The source unsubscribes from the former ones.

**Cost.** None of its own. [source-state.md](../source-state.md#cost) has that of all fixes together.

**Test.** tests/sources/test_directory_and_mqtt_sources.py: `test_changed_topic_filter_keeps_the_queue_and_ends_the_old_filter`.
