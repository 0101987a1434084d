# SF7: an undo leaves a value that a later overwriting post has repeated

State: fixed

Found by the independent tester `store-second`, a model.

- **Symptom:** a later post repeated a wrong value and revised another one. The undo of the first post changed nothing, as in 0.5.0.
- **Cause:** a post that overwrites is a later write as a whole.
- **Proof:** post X overwrites the readings a and b, and post Y repeats a and changes b. If a is wrong, the undo of X must revert it. If Y is the
  corrected file, the undo must keep it (SF1). The requests are identical, and later writes stay.
- **Test:** `test_undo_removes_a_value_that_a_revising_post_has_repeated` in tests/storage/test_state_machine.py, which is expected to fail.

**In 0.7.0.** The undo now asks: `test_value_that_a_revising_post_has_repeated_stays_until_it_is_undone_too`.
That test replaces the expected failure. See [the design](../undo-by-request.md).
