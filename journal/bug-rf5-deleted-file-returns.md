# RF5: an old copy brings a deleted file back

State: fixed

Found by the independent tester `replica-third`, a model.
A deleted closure returned at all replicas.

Cause: An absent file had no recorded time.

Fix: A deletion counts as later than the file's last modification.

Test: `tests/site/test_configuration_files.py::test_old_copy_does_not_bring_a_deleted_file_back`.
