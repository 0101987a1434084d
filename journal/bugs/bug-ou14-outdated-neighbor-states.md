# OU14: the status gave outdated neighbor states

State: fixed

Found by the independent tester `outputs`, a model: a healthy neighbor of a strict site had a staleness of 19, and a replica without a majority called a dead one fresh.

**Cause.** Between two builds of the status, only the steps of used neighbors advanced. A replica kept the last trainer's states.

**Fix.** Every publication has the steps of omitted neighbors too, and a change of freshness rebuilds the status. Without a majority no neighbor is fresh or connected.

**Test.** `tests/site/test_server_status.py`.
