# RF3: a revocation by hand is still undone at a start

State: fixed

Found by the independent tester `replica-third`, a model.
This was a regression of OP10's fix.

Cause: The edited file equaled a lagging log, or was older than a recorded time from a wrong clock.

Fix: A revocation is no evidence of an old copy, and nor is a time in the future. A file with other evidence is still
rejected whole, and reported, since an old copy also lacks the newer tokens.

Test: `tests/site/test_configuration_files.py::test_revocation_of_a_token_that_the_log_lacks_applies`.
