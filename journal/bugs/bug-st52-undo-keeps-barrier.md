# ST52: after an undo, the wrong parts of an interval count

State: fixed

Found by a model, with the independent rule for parts in tests/storage/store_model.py.

- **Symptom:** a later part had no effect, or brought an old sum back.
- **Cause:** a whole value had been compared with a sum that contained the undone part.
- **Fix:** the comparison is derived from the active layers. See write-stamps.md.
- **Test:** `test_store_equals_one_that_never_got_the_undone_imports` in tests/storage/test_parts.py.
