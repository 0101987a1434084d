# QL1: An error text becomes a feed's usual end page

State: fixed

Found by the independent tester `feeds`, a model, in the fix of QE13. Four replies of "Database timeout" with the status 200 closed a gap without 987 of its 1,530 readings, and no problem remained.

**Cause.** Any page after a shorter one ends a reply, and its text was saved as the feed's usual end. That text then ended later replies, even on their first page.

**Fix.** `_save_end_page` saves a text only after the three requests that check it. No page replaces a different one of the last 10 minutes or polls, so an empty body cannot either.

**Cost.** A feed whose end text follows a shorter page gets those three requests once, or one in each poll if that text varies in more than its digits.

**Test.** tests/sources/test_ambiguous_inputs.py: `test_error_after_a_short_page_does_not_end_later_windows` and the test after it.
