# GU1: no undo brings back a value under a delayed post and a later change

State: fixed

Found by an independent tester, a model.

- **Symptom:** a reading is 10. A post of 20 is delayed or interrupted, and a correction to 30 or a deletion overtakes it. The undo of that change gave 20, and no change had 10.
- **Cause:** a post was a change only if it altered a visible reading.
- **Fix:** a delayed post is also a change if a later write hides one of its cells.
- **Test:** `test_value_under_a_delayed_post_and_a_later_change_can_be_brought_back` in tests/storage/test_posts.py.
