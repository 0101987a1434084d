# QP4: A broker that restarts without the session loses messages silently

State: fixed

Found by the independent tester `borders`, a model. 250 of 250 messages were lost while the site waited to connect again.

**Cause.** The source ignored CONNACK's `session_present`, and waited up to 30 s between attempts.

**Fix.** A lost session causes `source_dropped`, and an unreachable broker is tried every 2 s. What is published before the new subscription reaches no session, so only persistence at the broker can keep it.

**Cost.** A change to another broker is reported in the same way, for an hour.

**Test.** tests/sources/test_mqtt_drops.py: `test_lost_session_is_reported`.
