# PS25: A retained revision is ignored after the broker has lost the session

State: open

Found by the model that fixed PS1, as a cost of that fix. If a revision reaches the site only as a retained message, the earlier value stays. That takes a revision during a disconnection, and either
QoS 0 or a broker that has lost the session. The message's new readings are stored.

**Cause.** MQTT 3.1.1 gives a retained message no age, and does not tell a connected client which messages are retained.

**Options.** Treating it as new after a lost session would bring PS1 back in that case: it may be older than a revision on another topic. Telling the two apart needs a digest of every message that the source has ever seen.

**Test.** tests/sources/test_open_source_bugs.py: `test_retained_revision_is_stored_after_the_broker_has_lost_the_session`, an expected failure.
