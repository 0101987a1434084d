# SF7: the manual claims too much about repeated values

State: fixed

Found by the independent tester `store-second`, a model.

- **Symptom:** an undo left a value that a later post had repeated while it revised another one.
- **Cause:** a post that overwrites is a later write as a whole, as in 0.5.0. The sentence that came with SE4's fix lacked that condition.
- **Fix:** the sentence has it again. The other behavior would be SF1: the undo would delete what a corrected file has sent.
- **Test:** `test_undo_does_not_depend_on_how_posts_are_split` in tests/storage/test_posts.py covers the behavior.
