# ST53: a retried whole value is compared with an older part

State: fixed

Found by a model, with the dense seed 30967 of tests/storage/test_store_model.py.

- **Symptom:** a part stayed pending, although it would have corrected that value if the first attempt had stored it.
- **Cause:** between the attempts, it had replaced another pending part, which was discarded.
- **Also:** an older backup brings that part back. The retried whole value then invalidates it and replaces a later sum, so the restore asks for
  `--overwrite` (seed 61675).
- **Attempt:** the store cannot know which rows a retry will add, so it kept every replaced part with another value. That passed the test, but
  a chunk's layers then have no bound. After 200 posts that replaced the same pending parts of 50 detectors, it had 200 layers instead of 1, and
  a post took 171 ms instead of 2 ms. It was undone. The value that stays is a confirmed one, and the reply counts the pending part.
- **Test:** `test_retried_whole_value_is_compared_with_the_parts_of_its_first_attempt` in tests/storage/test_parts.py, which is expected to fail.

**In 0.7.0.** A key with other rows now gets 409, so a retry adds no row: `test_key_stores_no_other_row_among_later_parts_or_deletions`.
That test replaces the expected failure. See [the design](../undo-by-request.md).
