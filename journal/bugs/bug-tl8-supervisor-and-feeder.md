# TL8: Four faults of the supervisor, cluster.json and the feeder

State: fixed

Found by the independent tester `tools`, a model. (a) After `region remove`, `feed` crashed and `region health` refused.
(b) With r1 stopped, cluster.json kept a revoked token. (c) A running `feed` delivered nothing after `rotate-token`. (d)
Each killed site left a zombie.

Cause: (a) No entry was ever deleted. (b) Only the first directory was read. (c) cluster.json was read once. (d) The
subreaper waited only for servers.

Fix: (a) A starting supervisor deletes unlisted sites, and both commands ignore them. (b) The tokens come from the
directory whose site.toml has the highest log position. (c) The feeder rereads its entry after a failure, and retries a
refused token for 30 s. (d) The process group of an exited server is reaped, also in the demo.

Test: `tests/end_to_end/test_supervisor.py::test_a_removed_site_is_neither_fed_nor_checked_and_leaves_the_inventory`,
`test_the_inventory_has_current_tokens_while_the_first_replica_is_stopped`, `test_a_killed_site_leaves_no_zombie`,
`tests/end_to_end/test_feed.py::test_a_running_feed_follows_a_rotated_token`.
