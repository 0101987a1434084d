# DR2: A replica with a full disk serves replaced routes

State: fixed

Found by the independent tester `quorum`, a model. It answered 200 with the travel time of a replaced route, and served a deleted one
(`quorum/full_disk_serves_old_routes.py`).

**Cause.** A replica that could not write its cache withheld its lease only for an outdated manifest.

**Fix.** It also withholds it while it cannot write changed routes or a changed card, which has the coordinates. The worker's endpoints already
refused.

**Cost.** That replica then serves no forecast either, and fails `/readyz`, until it can write.

**Test.** tests/end_to_end/test_replicated_routes.py. The script does not show the bug in every run, since the site may free a block of the filled
disk.
