# QE11: Restored queued messages replace revisions and corrections

State: fixed

Found by the independent tester `pulls`, a model, in the first fix of PS21. About 1,800 of 4,000 readings returned to an old value.

**Cause.** They were merged with a live message, and stored at its source time.

**Fix.** Each queued document names its predecessor, and only consecutive ones are merged.

**Cost.** None of its own. [source-state.md](../source-state.md#cost) has that of all fixes together.

**Test.** tests/sources/test_directory_and_mqtt_sources.py: `test_restored_queue_is_not_stored_with_a_later_message`.
