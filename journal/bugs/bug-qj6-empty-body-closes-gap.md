# QJ6: An empty body with the status 200 closes a gap's window

State: open

Found by the independent tester `tables`, a model. 179 of 510 readings of a CSV feed were missing, without a problem. It was a lead of `pulls`.

**Cause.** `_check_page` accepts an empty set of names.

**Fix.** None yet. journal/experiments/finds/tables/FINDS.md proposes one.

**Test.** tests/sources/test_open_waiting_bugs.py: `test_empty_body_does_not_close_a_gap`, an expected failure.
