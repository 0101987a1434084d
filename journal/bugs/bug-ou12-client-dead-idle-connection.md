# OU12: the client failed after a NAT forgot its idle connections

State: fixed

Found by the independent tester `outputs`, a model: `UnavailableError` after 10 s, with three healthy replicas.

**Cause.** Each replica got one attempt, on an idle connection of any age.

**Fix.** Connections that were idle for 30 s are not reused. After half of the timeout, a replica whose idle connection is silent gets a second attempt on a new one.

**Test.** `test_silent_idle_connection_is_replaced`.
