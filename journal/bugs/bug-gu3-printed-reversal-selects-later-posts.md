# GU3: the printed reversal of `--since` selects later posts too

State: fixed

Found by an independent tester, a model.

- **Symptom:** after `site undo --since T --repeated undo` and one more overwriting post, the printed `site redo` left the repeated values undone.
  The `site undo` that a redo printed would also revert later corrections.
- **Cause:** the printed command repeated the open range, so it selected other changes.
- **Fix:** it has an `--until` at the end of the second of the newest selected post.
- **Test:** `test_printed_redo_selects_no_post_that_arrived_after_the_undo` in tests/cli/test_changes.py.
