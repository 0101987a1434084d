# RH2: a bind-mounted shared file stops all posts

State: fixed

Found by the independent tester `replica-review`, a model. They got 503. This was a regression of RG1's fix.

Cause: A failed write of the revision alone counted as outdated files.

Fix: Such a file keeps its line, as a symbolic link does.

Test: `tests/site/test_file_revisions.py::test_file_that_cannot_be_replaced_needs_no_revision`.
