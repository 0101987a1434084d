# PR7: the only voter sets a corrupt store aside, and never gets another

State: fixed

Found by the independent tester `promises`, a model.

- **Symptom:** the voter and its serving-only replica answered 503 for good.
- **Cause:** any member counted as a source of a snapshot, although only a trainer sends one.
- **Fix:** another voter must verify its stores. Otherwise the replica exits, and changes nothing.
- **Test:** `test_only_voter_keeps_its_corrupt_store_beside_a_serving_replica` in tests/end_to_end/test_replica_recovery.py.
