# QP8: A page whose records all fail the filter ends the poll

State: fixed

Found by the independent tester `borders`, a model. 3 of 5 detectors were never stored.

**Cause.** `{{page}}` and `{{offset}}` end at a page without results of the first `records` expression.

**Fix.** `site source` refuses a filter there without `next_page`, and names both remedies. A source that is already saved keeps running, and reports `source_malformed` until it is saved with one of them.

**Other option.** Counting the records before the filter would never end pages that have a row of metadata, and would make `{{offset}}` skip records.

**Cost.** A mapping whose filter matched on every page must be changed too.

**Test.** tests/sources/test_changed_options.py: `test_filter_that_would_end_the_pages_is_refused` and the test after it.
