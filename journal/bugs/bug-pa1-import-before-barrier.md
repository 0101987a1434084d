# PA1: an import at a returning replica stores wrong values

State: fixed

Found by the independent tester `pairs`, a model. Flows were stored 60 times too high, with exit status 0.

Cause: The command read the manifest and the saved source before the replica had caught up.

Fix: `import`, `delete`, `undo`, `redo`, `export` and `restore --readings-only` catch up first. Cost: one more commit per command.

Test: `tests/end_to_end/test_returning_replica.py::test_import_uses_a_source_that_was_changed_meanwhile`.
