# ST5: a site confirms posts into a new, empty `state/`

State: fixed

Found by the independent tester `core`, a model.

- **Symptom:** after `state/` was deleted or unmounted, posts got 200 again within a second. A remount hid them.
- **Cause:** the server replaced the failed worker, and the new one created empty stores.
- **Fix:** the server remembers the device and inode of both data files. A later worker that finds others fails before it opens anything,
  and the site exits. Without only `state/readings`, the site keeps serving and answers posts with 507, as documented.
- **Tests:** `test_site_exits_and_restarts_after_its_state_is_deleted` and `test_site_confirms_no_post_after_its_reading_store_is_deleted` in
  tests/end_to_end/test_readings.py.

The script's last step, an export of the deleted state, is now refused (TL9a), which it calls a failed setup. It passes if that is
allowed, and unchanged with `--mount`.
