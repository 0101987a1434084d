# OP9: a restored site with its own weights does not start once it is moved

State: fixed

Found by the independent tester `lifecycle`, a model.

- **Symptom:** "No such file" for a weights file that was in the site directory.
- **Cause:** the restore wrote the absolute path of its copy, since a relative one depended on the working directory.
- **Fix:** a relative path names a file in the site directory if there is one, and the restore writes only the name.
- **Test:** `test_restored_weights_move_with_the_site_directory` in tests/storage/test_backup.py.
