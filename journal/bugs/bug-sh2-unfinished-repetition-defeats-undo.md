# SH2: an unfinished large repetition defeats an undo

State: fixed

Found by the independent tester `last-store`, a model.

- **Symptom:** the wrong value stayed if a large post that repeated it was killed without a key, or overlapped another repetition. 0.5.0 kept it
  after any repetition.
- **Cause:** a split post is a later write until all of it is stored.
- **Attempt:** joining the change at once lost confirmed readings (SF1, SG5), which is worse.
- **Why it failed:** the first operations of a repetition equal those of a corrected file, whose values an undo must keep (SF7). Without a key,
  nothing shows whether the rest will come.
- **Test:** `test_undo_removes_a_value_that_an_interrupted_post_has_repeated` in tests/storage/test_posts.py, which is expected to fail.

**In 0.7.0.** The undo now asks: `test_undo_finds_a_value_that_an_interrupted_post_has_repeated`.
That test replaces the expected failure. See [the design](../undo-by-request.md).
