# IN7: A quality option validates rows that are marked invalid

State: fixed

**Found by** the independent tester `feeds`, a model. `--invalid-quality 50` stored rows with a coverage of 0 or
`error=true`. `--valid-quality 1` inverted an `error` column.

**Cause.** The lists applied to every quality column, and one list classified all other values before the built-in
meanings.

**Fix.** Built-in meanings apply to unlisted values. Among several columns, a list inverts no flag unless
`--quality-column` names it. That option no longer disables the invalid marks of other columns.

**Cost.** With only `--invalid-quality`, an unknown word in a column that was found by its name is `unknown_quality`.

**Tests.** `tests/ingest/test_evidence_scope.py` (`test_quality_option_*`, `test_named_quality_column_*`).
