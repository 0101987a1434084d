# IY2: A title's unit is dropped

State: fixed

**Found by** the independent tester `ingest-followup`, a model. `Speed and speed limit in mph`, `Highway Capacity Survey
(veh/h)` and `Traffic flow A40 veh/h` stored unconverted values.

**Cause.** A word such as `limit` discarded the unit even without a value, and the digits of a road number counted as a
value.

**Fix.** Such a word without a value, or with a possible year, refuses the input and names the option. Digits within a
word are no value.

**Cost.** The first two titles need an option, unlike in 0.5.0 (IY8).

**Tests.** `tests/ingest/test_statement_scope.py` (`test_title_needs_no_option`,
`test_ambiguous_title_names_the_option`).
