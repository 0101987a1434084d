# IN20: Three misreads of labels and cells

State: fixed

**Found by** the independent tester `ingest-final`, a model, as remarks. The label `Local time (converted from UTC)` meant
UTC. The unit cell `veh, min` multiplied flows by 15. A column `zone` with `EST` and `NULL` was ignored.

**Cause.** Any zone in a label applied. A bare time unit was dropped from a list only beside another quantity's unit.
`NULL` counted as the name of a district.

**Fix.** A zone after `not` or `converted from` needs `--time-zone`. `veh, min` needs `--flow-unit` (IW7), and a marker of
a missing value is no district.

**Tests.** `tests/ingest/test_titles.py::test_ambiguous_zone_of_a_label_or_column_needs_the_option` and
`tests/ingest/test_statement_scope.py::test_time_unit_after_a_comma`.
