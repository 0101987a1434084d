# QE13: The last page of a CSV feed counts as an error page

State: fixed

Found by the independent tester `pulls`, a model, in the fix of QE2. A feed whose title row has the page number stored nothing.

**Cause.** The first header row was compared with earlier pages.

**Fix.** The column labels are compared, and any page after a shorter one ends the reply. A text after a full or single page must equal the feed's last end page. Without a recent one, the next page must have the same text, the previous one must still have records, and a repetition must give the text again. [source-state.md](../source-state.md) has the other options.

**Cost.** Three more requests in a source's first poll. An error that all pages from one on have at that time is taken for the end, as in 0.7.0, except in a backlog's later pages ([QL2](bug-ql2-error-of-deep-pages-ends-backlog.md)).

**Test.** tests/sources/test_pages.py: `test_last_csv_page_may_differ_from_the_others`. tests/sources/test_open_source_bugs.py: `test_text_ends_the_csv_pages_unless_it_is_an_error`. It replaces an expected failure whose server closed the connection for any page after the text.
