# QL2: An error of all deep pages ends a backlog

State: fixed

Found by the independent tester `feeds`, a model, in the fix of QE13. After a restart, a feed that cannot answer beyond its 15th page lost 449 of 1,530 readings without a problem. Release 0.7.0 loses them too.

**Cause.** A new process knows no end text, and its first poll has the whole backlog. An error on all pages from one on passes the three requests that check a text.

**Fix.** In a backlog, an unknown text after two or more full pages is an error. The next poll requests only the overlap and learns the real end text, and the gap follows in windows.

**Cost.** A backlog that really ends with a full page is requested twice. If the feed also lags by more than the overlap, its gap may wait for that lag. An error on all pages from the second on, or in a poll without a backlog, still passes while no end text is known.

**Test.** tests/sources/test_ambiguous_inputs.py: `test_error_of_all_deep_pages_does_not_end_a_backlog`.
