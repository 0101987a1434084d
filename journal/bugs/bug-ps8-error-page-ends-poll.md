# PS8: An error page with the status 200 counts as the last page

State: fixed

Found by the independent tester `public`, a model. 167 of 478 readings were never requested again, and one of two lanes was stored as their sum.

**Cause.** An absent `records` counted as an empty array.

**Fix.** A last page without `records` is an error if it has names that no page with records had, or if JSON had announced it. The first page is checked too while there is a backlog. A first attempt lacked that, and took a backlog's error page for an empty reply for ever.

**Cost.** A feed that ends with a message in place of an empty array needs a default in `records`. A feed that itself omits a lane still gives a partial sum with `lane_count = "all"` (KJ19).

**Test.** tests/sources/test_pages.py: `test_error_page_is_not_the_last_page`.
