# RJ4: an old copy of another user's `annotations.toml` deletes a newer closure

State: fixed

Found by the independent tester `replica-last`, a model. 0.5.0 does the same.

Cause: Such a file always seemed to have a writer, so a hand edit got no revision (RH7).

Fix: It gets one at the first scan after 60 s without a write. From then on it belongs to the site's user.

Cost: A writer of another user that keeps the file open and idle for longer continues in an unlinked file.

What remains: a copy from those 60 to 90 s has no revision, or an earlier one. Without any, it equals a newly written file, which must apply.
Writing the revision at once would lose what a slow writer appends, which was RH7.

Test: `tests/site/test_file_revisions.py::test_old_annotations_of_another_user_keep_a_newer_closure`, which failed without the fix. Its former form restored
a text that never had a revision, which is an edit for any owner. The expected failure `test_early_copy_of_another_users_annotations_keeps_a_newer_closure`
shows what remains.

Since 0.7.0: A replica has no editable `annotations.toml` any more, and `site apply` refuses an outdated copy. The text above describes 0.6.0.
Test: `tests/site/test_documents.py::test_old_annotations_keep_a_newer_closure`.
