# QA5: A site's only voter is never elected after a move to another disk

State: open

Found by the independent tester `ledger`, a model. After its stopped directory was copied and deleted, the voter and its serving-only replica answered 503 until `replica recover`.

**Cause.** A copied log has another seal, which makes it `SUSPECT` even if the witness confirms its last write. `is_quorum` elects an only voter only if it is `ADMITTED`, since an old copy cannot know that other voters have joined.

**Test.** tests/end_to_end/test_moved_voter.py: `test_only_voter_serves_from_a_current_copy`. The script is `journal/experiments/finds/ledger/moved_sole_voter_never_serves.py`.
