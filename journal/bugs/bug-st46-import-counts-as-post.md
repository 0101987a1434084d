# ST46: `restore --overwrite` keeps an old import that equals an earlier post

State: fixed

Found by a model, with the seeds 2862, 3208 and 3415 of tests/storage/test_store_model.py.

- **Symptom:** a post is corrected, and after the backup an import brings the first value back. Once the import's undo period has ended,
  `--overwrite` keeps that value and counts it among the later posts.
- **Cause:** a finalized import counts as posted if it is merged with an equal post, so that no restore removes that post.
- **Fix:** a restore merges the backup's layers with each other first, so that their corrected posts no longer count (seed 3208).
- **Open:** the store's own copy of the post still counts if parts have corrected it, or a change that is finalized after the import. Ignoring
  each value that the backup has as a post would revert a real later post of that value. A fix needs a second stamp per value.
  An imported part that equals a posted one counts as posted too (seeds 50137 and 60546).
- **Test:** `test_overwrite_replaces_a_finalized_import_that_equals_a_corrected_post` in tests/storage/test_backup.py, which is expected to fail.
- **In 0.7.0:** No origin of a value decides anything now. The reading is reported, and importing the file gives the backup's value (`test_finalized_import_that_equals_a_corrected_post_is_reported`). See ../restore-fills-gaps.md.
