# QE1: A reply with a row limit closes its gap

State: fixed

Found by the independent tester `pulls`, a model, in the first fix of PS7. 747 of 1,530 readings were lost.

**Cause.** One reply finished a window.

**Fix.** The rest after a reply's newest reading is requested again, until a reply adds nothing.

**Cost.** One more request for a window that ends without readings.

**Test.** tests/sources/test_catch_up.py: `test_gap_is_not_closed_by_a_limited_reply_or_an_error_page`.
