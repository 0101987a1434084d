# OP6: an import without the state's disk is confirmed and then hidden

State: fixed

Found by the independent tester `lifecycle`, a model.

- **Symptom:** after the mount, 720 of 720 imported readings were absent. A dry run was enough to make empty backups succeed.
- **Cause:** only commands that read required existing stores.
- **Fix:** all commands that edit readings require them, unless `state/` is absent or a mounted volume.
- **Cost:** if `state/` was really emptied, the site must be restored or started before an import.
- **Test:** `test_import_refuses_an_empty_state_directory` in tests/cli/test_changes.py.
