# DR14: On a full disk, doctor says to delete an intact archive

State: fixed

Found by the independent tester `recovery`, a model. `recovery/doctor_condemns_intact_archive.py` showed it.

**Cause.** Every storage error got the remedy of a corrupt archive.

**Fix.** Only a corruption does. Other errors point to the free space and the permissions.

**Cost.** None.

**Test.** tests/cli/test_restore_report.py: `test_doctor_condemns_no_archive_for_a_failing_disk`.
