# ST40: a wrong post that is repeated without a key cannot be undone

State: fixed

Found by the independent tester `storage`, a model.

- **Symptom:** 720 values stayed wrong after an undo of every change.
- **Cause:** The repetition overwrote nothing, and so was a later write that belonged to no change.
- **Fix:** A post that changes nothing, and covers cells of an overwriting post, joins or forms a change.
- **Test:** `test_wrong_post_that_is_repeated_without_a_key_can_be_undone` in tests/api/test_readings_endpoint.py.

The independent tester `store-changes`, a model, showed that a repetition with one further row still defeated the undo. Such a post now joins
too, as long as it covers a replaced value: `test_sliding_window_joins_a_change_only_while_it_repeats_an_overwrite`.
