# CZ1: a wide table of speeds or occupancies is stored as flows

State: open, not reached

- **Found by** the independent tester `closing-review`, a model.
- **Symptom.** It happens below `Speed data for Main Street` and `Average Occ`, as in 0.5.0. cee806e refused both; 154aa04 reopened it.
- **Cause, from reading.** `_has_value` drops a heading with " for ", and `occ` counts only after "avg".
- **Test.** `test_wide_table_of_another_quantity_is_not_stored_as_flows`, which is expected to fail.
