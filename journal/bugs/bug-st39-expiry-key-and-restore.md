# ST39: a flipped expiry key deletes history, and a restore makes expired readings permanent

State: fixed

Found by the independent tester `storage`, a model.

- **Symptom:** 384 readings that never expire were deleted. 720 expired ones returned for good.
- **Cause:** Retention trusted the key, which nothing verified. A restore imported whatever the store lacked.
- **Fix:** Retention checks the chunk itself, and the verification checks the keys. So `site backup` refuses that store, which the script
  calls a failed setup. A restore skips expired chunks, and changes no chunk's expiry.
- **Test:** `test_expiry_key_deletes_no_imported_reading` in tests/storage/test_state_machine.py, and
  `test_restore_brings_expired_readings_back_only_for_a_longer_retention` in tests/storage/test_backup.py.
