# ST15: a restore revives `identity-next.pem`

State: fixed

Found by the independent tester `operations`, a model.

- **Symptom:** after a restore, the steps for a stolen key "rotated" to the same key.
- **Cause:** the restore took the file of a finished rotation for a missing one, and a rotation reused any such file.
- **Fix:** the file is restored only with `identity.pem`. A rotation reuses it only if the card lists it beside the current certificate,
  which also protects directories that already have an outdated copy.
- **Test:** `test_key_of_a_finished_rotation_is_neither_restored_nor_reused` in tests/storage/test_backup.py.
