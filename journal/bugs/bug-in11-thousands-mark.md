# IN11: Counts are 1,000 times too low or too high

State: fixed

**Found by** the independent tester `feeds`, a model. `1.200` beside `81,5` was stored as 1.2 from a workbook or a
comma-separated file. The JSON number 12.125 became 12125 with `decimal_mark=,`.

**Cause.** The default decimal point was used without recording that a later proof must cause a second read. JSON
numbers were treated as text.

**Fix.** Every use of the mark is recorded, and a proof or a contradiction causes another read. With both marks, or with
`1.240` beside `970`, such a number is ambiguous. Typed numbers get an exponent, and a workbook's numeric cells prove
nothing about its text.

**Tests.** `tests/ingest/test_evidence_scope.py` (`test_decimal_*`) and `tests/ingest/test_workbook_format.py`.
