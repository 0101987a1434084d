# RP34: a healthy follower says that it is not serving

State: fixed

Found by the independent tester `failover`, a model. At a round trip of 80 ms, 15% of its statuses said so, and had no
problems.

Cause: The status did not wait for the read lease during a switch.

Fix: `/v1/status` and `/metrics` are held like forecasts: 0 of 300.

Test: `tests/api/test_publishing.py::test_held_request_counts_once_and_a_status_is_held_too`.
