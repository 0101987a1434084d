# TL2: One site's failed disk makes `cluster up` stop every site

State: fixed

Found by the independent tester `tools`, a model. After EIO on one site's directory, the supervisor terminated all sites
and exited.

Cause: `Path.exists` raised outside the error handling, and any exception stopped the sites. At a start, one invalid
replica directory also kept the site's other replicas down.

Fix: `SiteWatcher` scans each directory by itself, in a thread. An unreadable one keeps its last description and is read
again every 2 s, which also covers a half-copied one. Only a stop request stops the sites.

Cost: While a directory is stalled, cluster.json follows no changed token or added replica. Restarts continue.

Test: `tests/end_to_end/test_supervisor.py::test_a_failed_site_directory_stops_no_other_site`,
`test_a_failed_replica_directory_delays_no_other_and_starts_after_its_repair`,
`test_a_stalled_site_directory_delays_no_restart`.
