# RE5: a running replica without the weights trains with earlier settings

State: fixed

Found by the independent tester `replica-second`, a model.
As the successor, it used a peer budget that had been lowered.

Cause: The missing file made it reject all later settings.

Fix: It applies the other settings, and hands over to a voter with the file (RE4). Without one, it trains with the
former weights and reports that.

Test: `tests/site/test_configuration_files.py::test_replica_without_the_weights_applies_the_other_settings`.
