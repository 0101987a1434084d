# SG6: the first import is refused if `state/` is a bind mount or a link

State: documented refusal

Found by the independent tester `store-third`, a model.

- **Symptom:** "is its disk mounted?", although it was. A regression of OP6's fix, whose bug was worse.
- **Cause:** such a directory looks like an empty mount point.
- **Attempt:** refusing only sites with `marker/` left those of 0.5.0 unprotected (SH3), and was undone.
- **Fix:** the table of mounts shows a bind mount. The error also says to copy the earlier `state/`, which always has a store.
- **Open:** for a link, no fix is possible. One site's link names an empty directory that is its new state, and another's names the mount point of a
  disk that is absent. Their files are equal, and the second loses the import at the mount.
- **Tests:** `test_first_import_into_a_bind_mount` in tests/cli/test_state_mounts.py.
  `test_first_import_through_a_link_to_an_empty_directory` in tests/cli/test_changes.py, which is expected to fail.
- **In 0.7.0:** docs/backups.md states the refusal and its remedies, and `test_link_to_an_empty_directory_is_refused_until_the_site_has_stores` replaces the expected failure.
