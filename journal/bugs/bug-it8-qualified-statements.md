# IT8: More negated and scaled statements are misread

State: fixed, since a note sets no value (../notes-set-no-value.md)

**Found by** the independent tester `ingest-review`, a model.
Examples are `Times in UTC,Disabled`, a `No` in the row below, and `Speed (0.1 km/h)`.

**Cause.** IN25's fix knew few negative answers, only at the end of a line, and a factor only after `in`. A footer's unit that was not
understood was compared as no unit.

**Fix.** A negative answer in the cell beside or below a statement keeps it from applying (IR1). A factor beside a unit or a quantity, as in `Counts in
hundreds`, refuses the input, also in a footer. Words that no list has belong to IN23.

**Cost.** `Flows in veh/h,N` needs `--flow-unit`, although `N` may be a direction.

**Tests.** `tests/ingest/test_titles.py` (`test_qualified_statement_is_refused`, `test_mention_needs_its_option`), which failed without the fix.
