# QY7: A feed that refuses empty ranges and limits its rows loses a part of a gap

State: open

Found by the independent tester `windows`, a model, in the fix of [QY1](bug-qy1-refused-empty-range-never-closes.md). With 404 for a hole of 16 hours and a limit of 1,000 rows, 1,433 of 2,439 readings were lost. `source_dropped` named only the hole. Without a limit, it names the hole although nothing is missing.

**Cause.** After two refused windows in a row, the remaining gaps are requested up to the present, and such a reply closes its gap even if it is cut off.

**Attempt.** Letting such a reply close a gap only if it looks whole requested the hole for ever, which was QY1. A fix needs to tell an empty range from a refused one, and to pass a long one in few requests.

**Test.** tests/sources/test_catch_up.py: the expected failure `test_gap_beyond_a_refused_range_is_filled_at_a_feed_with_a_limit`.
