# SG6: the first import is refused if `state/` is a bind mount or a link

State: open, attempt failed

Found by the independent tester `store-third`, a model.

- **Symptom:** "is its disk mounted?", although it was. A regression of OP6's fix, whose bug was worse.
- **Cause:** such a directory looks like an empty mount point.
- **Attempt:** refusing only sites with `marker/` left those of 0.5.0 unprotected (SH3), and was undone.
- **Test:** `test_first_import_through_a_link_to_an_empty_directory` in tests/cli/test_changes.py, which is expected to fail.
