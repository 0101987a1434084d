# LD2: a replica without an injected fault answers 503

State: fixed

Found by the load script of the independent tester `record`, a model. On a loaded machine, one replica refused 5 posts
with "its disk is stalled", and another refused 6 of 116,011 requests with "stores are behind".

Cause: Probably a real stall of the machine's disk: both fell in the 30 s in which three healthy sites also missed
updates. It was not reproduced. A replica refuses once its files are 2 s late, or once a write has taken 2.5 s and its
stores lack a committed entry. The second is a cost of RP14's fix; 0.5.0 answered with outdated values instead.

Fix: A replica now waits until a stall has lasted 4.5 s, nearly as long as a site without replicas, whose requests end
after 5 s. A longer stall still gives 503, as documented. Cost: clients move to another replica up to 2.5 s later at the
start of such a stall.

Test: `tests/site/test_replica.py::test_request_outlasts_a_slow_update_of_the_files` and
`test_query_outlasts_a_slow_write_of_the_log`.
