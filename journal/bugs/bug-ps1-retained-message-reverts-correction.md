# PS1: A retained MQTT message replaces revisions and corrections

State: fixed

Found by the independent tester `sources`, a model. After each reconnection, the revision 11 and the correction 50 were the retained message's 10 and 20. Messages whose acknowledgment was lost did the same.

**Cause.** Every message got the present as its source time.

**Fix.** A retained message only fills cells for which the source has sent nothing. The store keeps the packet id, digest and source time of recent messages, so a redelivered one gets its first source time.

**Cost.** A small write for each batch with readings of the site, even if they are repetitions. A retained revision is ignored if the broker has lost the session (PS25).

**Test.** tests/sources/test_directory_and_mqtt_sources.py: `test_redelivered_and_retained_messages_replace_no_correction`.
