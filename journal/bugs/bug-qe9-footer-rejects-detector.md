# QE9: A footer rejects all readings of its detector

State: fixed

Found by the independent tester `pulls`, a model, in the first fix of QB14. 0 of 1,440 were stored.

**Cause.** Any record without a time made them incomplete.

**Fix.** A time without a digit marks no record. Another unreadable time rejects only the readings that lack its lane.

**Cost.** None of its own. [source-state.md](../source-state.md#cost) has that of all fixes together.

**Test.** tests/ingest/test_mappings.py: `test_rejected_class_does_not_count_as_zero`.
