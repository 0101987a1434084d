# PS25: A retained revision is ignored after the broker has lost the session

State: fixed

Found by the model that fixed PS1, as a cost of that fix. If a revision reaches the site only as a retained message, the earlier value stays. That takes a revision during a disconnection, and either
QoS 0 or a broker that has lost the session. The message's new readings are stored.

**Cause.** MQTT 3.1.1 gives a retained message no age, and does not tell a connected client which messages are retained.

**Fix.** The source saves the digests of its last 100,000 messages. A retained message that is not among them was published since the last connection, and gets the source time of the new one. That applies only if its readings are later than those of every forgotten message, than the upgrade and than a change of the filter. [source-state.md](../source-state.md) has the other options.

**Limit.** A retained message that repeats an earlier one byte for byte cannot be told from that one, since the protocol gives it neither an age nor an id.

**Cost.** Each batch with a new message also writes up to 2.3 KB of digests, and the store keeps about 1 MB of them. Saving a batch of 20 messages in process took 0.61 to 0.63 ms of CPU time, and 0.58 to 0.65 ms without the digests (three alternating runs on a busy machine).

**Test.** tests/sources/test_open_source_bugs.py: `test_retained_revision_is_stored_after_the_broker_has_lost_the_session`, and `test_superseded_retained_message_stays_a_repetition` against PS1.
