# QT1: A mapping's `where` hides a feed's limit of rows

State: fixed

Found by the independent tester `gaps`, a model, in the fix of QP2. 5,589 of 10,626 readings were lost.

**Cause.** Rows were counted after the filter, so the replies that were cut off had different counts.

**Fix.** Records are counted before `where`. With nested or filtered `records`, each reply with 80% of the largest count is doubtful.

**Cost.** Such a mapping requests more windows twice.

**Test.** tests/sources/test_catch_up.py: `test_gap_is_filled_if_the_mapping_omits_some_of_the_limited_rows`.
