# ST29: A backup omits the site's own weights file

State: fixed

Found by the independent tester `operations`, a model. The restored site could not start.

Cause: A backup had only TOML and PEM files and the stores.

Fix: Backup format 2 includes the file of `[model] weights`. A restore writes it to the site directory, and points the
setting to it if the original is lost or its path is relative. If the file is unreadable, the backup is written without
it, with a warning.

Cost: Earlier releases cannot read the new backups.

Test: `tests/storage/test_backup.py::test_restore_provides_the_own_weights_file`.
