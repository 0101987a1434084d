# RP14: a follower with a stalled disk answers with outdated readings

State: fixed

Found by the independent tester `replicas`, a model. `/v1/actuals` had the old values 15 s after a confirmed correction.

Cause: The lag was bounded only after a disk error.

Fix: Every `Append` names the last committed command of a client. A request for the worker waits until the stores have
applied that, and gets 503 after 4 s, or at once on a failed disk. One rule replaces the list of cases.

Test: `tests/site/test_replica.py::test_follower_with_a_stalled_disk_does_not_answer_from_its_stores`.
