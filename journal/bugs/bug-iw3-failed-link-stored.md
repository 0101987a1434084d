# IW3: Zeros of a failed link are stored

State: fixed

**Found by** the independent tester `ingest-second`, a model. Rows with `modem_status` = `FAIL` were stored.

**Cause.** IX4's fix took every unknown state of equipment for valid.

**Fix.** Only listed healthy states are valid.

**Test.** `tests/ingest/test_statement_scope.py::test_unknown_equipment_state_rejects_its_row`
