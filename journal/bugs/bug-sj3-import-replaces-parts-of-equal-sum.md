# SJ3: an import replaces posted parts of an equal sum without consent

State: fixed

Found by the independent tester `closing-store`, a model.

- **Symptom:** the feed's later correction of one part gave 25 instead of 45. Release 0.5.0 stored no imported parts, and passes.
- **Cause:** only sums and pending parts are compared.
- **Fix:** every valid posted part is compared. The import leaves that reading out, and exits with an error.
- **Test:** `test_import_keeps_posted_parts_of_an_equal_sum` in tests/storage/test_backup.py.
