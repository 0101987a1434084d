# ST48: an interrupted restore starts no generation

State: fixed

Found by the independent tester `lifecycle`, a model, as a lead.

- **Symptom:** the restored directory lacked `.generation.toml`, and so did not supersede the site's former replicas.
- **Cause:** that file was written after `site.toml`, and a repeated restore takes a directory with `site.toml` for an existing site.
- **Fix:** it is written before the configuration.
- **Test:** `test_generation_starts_before_the_settings_are_restored` in tests/storage/test_backup.py.
