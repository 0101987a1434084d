# QF5: A corrupt chunk loses an imported correction

State: fixed

Found by the independent tester `stores`, a model. It came with the fix of DR5 (`stores/corrupt_chunk_reverts_import.py`).

**Cause.** Any large layer referred to the chunk's values.

**Fix.** Only the one with the most readings does.

**Cost.** A second large import takes its own space until it is finalized.

**Test.** tests/storage/backup/test_backup.py: `test_corrupt_chunk_with_packed_layers_keeps_an_imported_correction`.
