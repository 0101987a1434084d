# RP53: a first `replica add --base-port 65533` ends in a traceback

State: fixed

Found by a tester, a model, as a lead. Nothing was changed.

Cause: The default of `--first-port` is the base port + 3, which was not checked.

Fix: The error names `--first-port`.

Test: `tests/cli/test_replicas.py::test_first_addition_refuses_a_default_first_port_above_65535`, which failed without the fix.
