# SG5: SF1 recurs if an undo or a kill interrupts the corrected post

State: fixed

Found by the independent tester `store-third`, a model.

- **Symptom:** 46,080 of 86,400 accepted readings were absent. A regression of SE4's fix.
- **Cause:** a split post joined the earlier change at once, and SF1's fix corrected that only afterwards.
- **Fix:** a split post is a later write until all of it is stored. Only then does `JoinRepetition` move its repeated cells. If a post
  without a key fails before that, its values stay after an undo, as in 0.5.0.
- **Test:** `test_undo_keeps_a_corrected_post_that_was_disturbed` in tests/storage/test_posts.py.
