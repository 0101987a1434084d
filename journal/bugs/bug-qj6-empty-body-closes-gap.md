# QJ6: An empty body with the status 200 closes a gap's window

State: fixed

Found by the independent tester `tables`, a model. 179 of 510 readings of a CSV feed were missing, without a problem. It was a lead of `pulls`.

**Cause.** `_check_page` accepts an empty set of names.

**Fix.** A window whose last page is an empty body stays in the gap. It ends once that has lasted for 10 minutes, and the feed has sent new readings meanwhile. An empty body after other pages is accepted at once if the feed's live replies end that way. [source-state.md](../source-state.md) has the other options.

**Cost.** A feed that answers an empty window with an empty body reports `source_behind` for 10 minutes more.

**Test.** tests/sources/test_open_waiting_bugs.py: `test_empty_body_does_not_close_a_gap`, and the test after it.
