# QR4: `readings_unverified` ends at the first failover

State: fixed

Found by the independent tester `record`, a model (`record/replica_add_ends_unverified_report.py`). A site had the report when it got replicas.

**Cause.** The log and the snapshots carried only `readings_lost`.

**Fix.** They carry both reports, and `site dismiss-loss` and a restore reach both at every replica. `replica recover` also widens an existing report instead of replacing it.

**Cost.** See ST22.

**Test.** tests/end_to_end/test_replicated_loss.py: `test_start_of_copies_is_reported_until_it_is_verified_or_dismissed`.
