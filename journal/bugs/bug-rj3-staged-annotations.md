# RJ3: a staged copy of `annotations.toml` deletes a newer closure

State: fixed

Found by the independent tester `replica-last`, a model. 0.5.0 does the same.

Cause: The staged `*.toml` file is shared too, and its own revision replaced the original one.

Fix: The line of each file that a site reads names that file. In a file of any other name it is content, and so reaches every replica. After the
rename it is the one that counts. On three real replicas, a copy that was made at one and edited and renamed at another added its closure and kept the newer one.

Lines of other files are not kept: after a round trip, a file would carry an old line of the staged name, and its next staged copy would be rejected.

Test: `tests/site/test_file_revisions.py::test_staged_annotations_keep_a_newer_closure`, which failed without the fix, and
`test_annotations_can_be_staged_repeatedly`.
