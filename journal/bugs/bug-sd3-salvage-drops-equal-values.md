# SD3: salvage drops values that the backup has in an undone import

State: fixed

Found by the independent tester `store-followup`, a model.

- **Symptom:** 352 intact readings were absent. A regression, in no release.
- **Cause:** SC4's fix left cells to the backup whose layer was then adopted as undone.
- **Fix:** It compares with the adopted layers.
- **Test:** `test_salvage_keeps_a_value_that_the_backup_has_in_an_undone_import` in tests/compatibility/test_reading_store.py.
