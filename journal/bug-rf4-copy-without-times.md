# RF4: `cp -r COPY/* DIR` of a copy from before `replica add` revives a token

State: open, not reached

Found by the independent tester `replica-third`, a model.
A revoked token worked again at all replicas, as in 0.5.0.

Cause: The files get new times, and the copy has no log, so the current one stays. They then look like a hand edit.

Fix: None. OP10's rules do not see it, and each has caused a regression. The copy's older stores could show it.

Test: `tests/site/test_configuration_files.py::test_old_copy_with_a_new_time_revives_no_token`.
