# ST46: `restore --overwrite` keeps an old import that equals an earlier post

State: open, not reached

Found by a model, with seed 2862 of tests/storage/test_store_model.py.

- **Symptom:** a post is corrected, and after the backup an import brings the first value back. If the import's undo period ends before the
  correction's, as after a wrong clock, `--overwrite` keeps that value and counts it among the later posts.
- **Cause:** a finalized import counts as posted if it replaces an equal post, so that no restore removes that post. While the correction
  between them can be undone, either answer may become right. A fix needs a second stamp per value.
- **Test:** `test_overwrite_replaces_a_finalized_import_that_equals_a_corrected_post` in tests/storage/test_backup.py, which is expected to fail.
