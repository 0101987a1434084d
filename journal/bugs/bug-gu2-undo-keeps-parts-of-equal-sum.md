# GU2: the undo of a large post keeps some of its parts

State: fixed

Found by an independent tester, a model, with sparse seed 818 of the store's model.

- **Symptom:** the first operation of a large post replaces the parts 1 and 9 by 5 and 5, and a later one overwrites a reading. After the undo, a new first part of 2 gave 7, not 11.
- **Cause:** such a post got its change only once it had added a reading or left one pending.
- **Fix:** it gets one with its first part.
- **Test:** `test_undo_of_a_split_post_brings_back_parts_with_the_same_sum` in tests/storage/test_posts.py.
