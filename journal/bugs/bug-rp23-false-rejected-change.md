# RP23: a replica reports a rejected change that nobody made

State: fixed

Found by the independent tester `record`, a model. After a full disk, a follower kept a `.rejected` file.

Cause: It wrote a shared file and then failed to record that, so it took its own write for a hand edit.

Fix: The new content is recorded before the file is written. See `bug-rp33-crash-revokes-approval.md`.

Test: `tests/site/test_configuration_files.py::test_crash_while_a_file_is_written_is_no_hand_edit`.
