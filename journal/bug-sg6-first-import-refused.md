# SG6: the first import is refused if `state/` is a bind mount or a link

State: fixed

Found by the independent tester `store-third`, a model.

- **Symptom:** "is its disk mounted?", although it was. A regression of OP6's fix.
- **Cause:** such a directory looks like an empty mount point.
- **Fix:** only a site that has run this release, and so has `marker/`, is refused.
- **Test:** `test_import_refuses_an_empty_state_directory` in tests/cli/test_changes.py.
