# IX5: Replicas reject a healthy feed behind a load balancer

State: fixed

**Found by** the independent tester `ingest-changes`, a model. Behind `deploy/haproxy.cfg`, three replicas rejected a
one-minute feed from its 16th post on, and stored 45 of 84 readings. Release 0.5.0 stored all.

**Cause.** The fix of IN14 inferred a coarser period from the requests that one process had seen. Each replica saw every
third minute.

**Fix.** That inference is removed. Consulting the store would not suffice, since a replica may lag or be cut off, and a
detector may omit rows. Only misaligned rows now count across requests, and they must be 40% of the recent ones.

**Cost.** Totals that arrive singly without a stated period are again stored as whole intervals (IN14).

**Tests.** `test_replica_accepts_its_share_of_a_load_balanced_feed` and
`test_two_extra_rows_of_a_live_feed_reject_no_whole_interval` in `tests/ingest/test_periods.py`.
