# GR2: a key rotation hid a rollback of the site directory

State: fixed

- **Symptom:** copy a stopped site's directory, finish a key rotation, start the site and post. After a rollback to the copy, a site without a
  reachable neighbor reported nothing. Without a rollback, the first start after a rotation could report `readings_unverified` although the machine had not rebooted.
- **Cause:** the name of the marker's copy in memory is a hash of the site's key. The file with the old key's name stopped advancing, and then confirmed the old store.
- **Fix:** the rotation adds a hard link with the new key's name, so both names have the newest version. After a reboot the old name is absent, and proves nothing.
- **Test:** `test_marker_in_memory_outlasts_a_key_rotation` in tests/cli/test_loss_reports.py, which fails without the fix.
