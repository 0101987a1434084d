# NW6: `evaluate` and `leakage` run with sites that have no readings

State: fixed

**Found by** a model. With the readings of only one site, `evaluate` exited with 0 and called a gain of -0.65% significant,
and `leakage` reported half the real leakage.

**Cause.** The only check was that any one detector of the topology is in the readings.

**Fix.** `check_site_readings` names each site without a value of the target. It runs on the whole file, and again on the rows
that a run uses, because a site may have readings only outside them: up to the end of the scored span, the window of a
`--case`, or the attacked days of the two sites of `leakage`. A site whose readings begin in the scored span passes.

**Rejected option.** Dropping such sites with a warning reports on another region than the one that was asked for.

**Test.** `tests/cli/test_evaluate.py::test_site_without_readings_is_named`.
