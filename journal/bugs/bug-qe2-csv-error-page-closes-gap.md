# QE2: An error page that a CSV mapping can read closes a gap

State: fixed

Found by the independent tester `pulls`, a model, in the first fix of PS7 and PS8. 1,257 of 1,530 readings were lost.

**Cause.** Any line counted as a header or a record.

**Fix.** A page is data only if a record has a detector, or it has an empty list. Otherwise its labels must be those of earlier pages.

**Cost.** None of its own. [source-state.md](../source-state.md#cost) has that of all fixes together.

**Test.** tests/sources/test_catch_up.py: `test_gap_is_not_closed_by_a_limited_reply_or_an_error_page`.
