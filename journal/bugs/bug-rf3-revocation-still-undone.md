# RF3: a revocation by hand is still undone at a start

State: fixed

Found by the independent tester `replica-third`, a model.
This was a regression of OP10's fix.

Cause: The edited file equaled a lagging log, or was older than a recorded time from a wrong clock.

Fix: Each file now states its revision; see [file-revisions.md](../file-revisions.md). A first fix, by which a revocation was no evidence, left RG1.

Test: `tests/site/test_file_revisions.py::test_revocation_that_restores_earlier_values_applies`.
