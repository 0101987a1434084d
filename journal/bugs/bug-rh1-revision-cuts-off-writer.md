# RH1: the write of a revision cuts off a slow writer

State: fixed

Found by the independent tester `replica-review`, a model. 2 of 3 appended closures were lost silently. This was a regression of RG1's fix.

Cause: The file was replaced while the writer had it open.

Fix: The revision waits while the kernel refuses a read lease on the file. A committed change from elsewhere still replaces it, as in 0.5.0.

Test: `tests/site/test_file_revisions.py::test_revision_waits_for_a_writer_that_has_the_file_open`.
