# ST4: `restore --overwrite` removes the posts that an earlier restore kept

State: fixed

Found by the independent tester `operations`, a model.

- **Symptom:** 72,000 posts were removed as "Undid import".
- **Cause:** Salvaged readings were stored as one import.
- **Fix:** They keep their stamps and changes. Such imports of 0.5.0 are read as posts. See write-stamps.md.
- **Test:** tests/storage/test_store_model.py.
