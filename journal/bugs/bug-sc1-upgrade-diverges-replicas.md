# SC1: a replica that was behind at the upgrade diverges

State: fixed

Found by the independent tester `store-changes`, a model.

A regression of the write stamps, in no release.

- **Symptom:** it listed a change under another id, so an undo left 360 wrong values there.
- **Cause:** it applied entries with the new state machine that the others had applied with the old one.
- **Fix:** a store records the last index that an earlier release applied. A follower whose index differs from the trainer's takes a snapshot.
- **Test:** `test_follower_that_was_upgraded_at_another_entry_takes_a_snapshot` in tests/replication/test_simulator.py.
- **Cost:** if the replica that was behind becomes the first trainer, the last posts' changes get new ids, which `site changes` lists.
