# CM13: a refused first `replica add` converts the site

State: fixed

Found by the independent tester `commands`, a model. Commands at the stopped site were refused from then on.

Cause: The name and the address were checked after the conversion.

Fix: They and the new directory are checked before it too.

Test: `tests/cli/test_replicas.py::test_refused_first_addition_changes_nothing`.
