# QA4: Voters that restart on full disks serve nothing

State: open

Found by the independent tester `ledger`, a model. A site's only voter, or all three, answered 503 after such a restart until space was freed. The same site without replicas serves.

**Cause.** An election must write a vote and an entry to the log. Only a site without replicas releases `state/reserve` for its first write.

**Test.** tests/end_to_end/test_full_replicas.py: `test_only_voter_serves_after_a_restart_on_a_full_disk`. The script is `journal/experiments/finds/ledger/restart_on_full_disk.py`.
