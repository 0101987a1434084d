# QJ2: A URL's held record replaces a value that a later reply has repeated

State: open

Found by the independent tester `tables`, a model. The values 10, 11 with an unknown record version, and 10 were stored as 11.

**Cause.** `UrlPuller` records no repetitions while it holds documents.

**Fix.** None yet. journal/experiments/finds/tables/FINDS.md proposes one.

**Test.** tests/sources/test_open_waiting_bugs.py: `test_held_record_replaces_no_value_that_a_later_reply_has_repeated`, an expected failure.
