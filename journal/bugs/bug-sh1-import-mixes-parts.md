# SH1: an import sums its parts with a posted one

State: fixed

Found by the independent tester `last-store`, a model.

- **Symptom:** a stored 50 became 70 without consent. A regression of SG2's fix.
- **Cause:** only the contradicting part was omitted.
- **Fix:** all of the import's parts of that reading are omitted.
- **Test:** `test_import_mixes_no_parts_with_a_pending_one_that_it_contradicts` in tests/storage/test_state_machine.py.
