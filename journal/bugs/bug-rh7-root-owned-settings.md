# RH7: a `site.toml` that belongs to root keeps its revision

State: fixed

Found by the independent tester `replica-review`, a model. An old copy then revived a token. This was a gap of RH1's fix.

Cause: The kernel gives no lease on another user's file, so it always seemed to have a writer.

Fix: `site.toml` gets its revision all the same. Other such files get theirs with the next change from elsewhere.

Test: `tests/site/test_file_revisions.py::test_settings_of_another_user_get_a_revision`.
