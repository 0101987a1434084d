# QA3: The origin stands still once a new trainer cannot commit

State: open

Found by the independent tester `ledger`, a model. When the disks of the trainer and of another voter filled, all replicas served one forecast with 200 until space was freed. After two intervals none was ready, so HAProxy answered 503. A replaced worker beside two full followers has the same effect.

**Cause.** A new engine publishes nothing before its first step is committed, and the trainer hands over although no majority can write another step. An engine that keeps running moves the origin while it waits.

**Test.** tests/end_to_end/test_full_replicas.py: `test_new_worker_moves_the_origin_without_a_commit`. The script is `journal/experiments/finds/ledger/full_disks_freeze_origin.py`.
