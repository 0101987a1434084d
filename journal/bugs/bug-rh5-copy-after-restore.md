# RH5: after a restore and `replica add`, an old copy revives a token

State: fixed

Found by the independent tester `replica-review`, a model. 0.5.0 does the same.

Cause: The copy had the former group's revision, and the new group has no record of earlier deletions.

Fix: A revision from before the group's first epoch can add no item.

Test: `tests/site/test_file_revisions.py::test_copy_from_the_replicas_before_a_restore_revives_no_token`.
