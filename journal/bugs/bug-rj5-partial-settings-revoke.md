# RJ5: a slowly written `site.toml` revokes its own tokens

State: fixed

Found by the independent tester `replica-last`, a model. This was a regression of RP44's fix.

Cause: Its first part was valid, and lacked them.

Fix: That of RJ1.

Test: `tests/site/test_file_revisions.py::test_first_part_of_an_earlier_revision_revokes_nothing`.
