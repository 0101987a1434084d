# QE13: The last page of a CSV feed counts as an error page

State: partly fixed

Found by the independent tester `pulls`, a model, in the fix of QE2. A feed whose title row has the page number stored nothing.

**Cause.** The first header row was compared with earlier pages.

**Fix.** The column labels are compared. Any page after a shorter one ends the reply.

**Still open.** A text such as "No records found" after a full or single page cannot be told from an error text. The poll then fails with `source_malformed`, which 0.7.0 accepted.

**Test.** tests/sources/test_pages.py: `test_last_csv_page_may_differ_from_the_others`, and the expected failure `test_text_after_the_only_csv_page_ends_the_pages` in test_open_source_bugs.py.
