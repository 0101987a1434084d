# RP31: a failed or overlapping first `replica add` makes commands fail

State: fixed

Found by the independent tester `failover`, a model. `rotate-token`, `block` and `import` failed from then on.

Cause: The site was converted without a lock, and before its advertised address was reached. Every command then dialed
that address.

Fix: The conversion takes the site's file lock, and first connects to the advertised address. Commands also dial the
listening address, which repairs a site that 0.5.0 left behind NAT in that state.

Test: `tests/end_to_end/test_replica_recovery.py::test_commands_work_at_a_site_whose_advertised_host_does_not_reach_it`.
