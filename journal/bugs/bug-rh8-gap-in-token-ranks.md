# RH8: a revocation in an old copy causes false `.rejected` files

State: fixed

Found by the independent tester `replica-review`, a model. They appeared at all replicas after the next `rotate-token`. This was a
regression of RG1's fix.

Cause: Only some ranks of tokens changed, so a written file decoded to other ranks, like an edit.

Fix: Each hand edit numbers the tokens consecutively.

Test: `tests/site/test_file_revisions.py::test_revocation_in_an_old_copy_leaves_no_gap_in_the_ranks`.
