# QA4: Voters that restart on full disks serve nothing

State: fixed

Found by the independent tester `ledger`, a model. `ledger/restart_on_full_disk.py` showed it.

**Cause.** An election and a first step need writes, and a replica's log had no reserve.

**Fix.** That of [QA3](bug-qa3-full-disks-freeze-origin.md).

**Cost.** See there.

**Test.** tests/end_to_end/test_full_replicas.py: `test_only_voter_serves_after_a_restart_on_a_full_disk`.
