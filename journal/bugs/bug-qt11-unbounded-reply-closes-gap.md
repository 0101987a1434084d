# QT11: One refused window lets a reply that is cut off close the whole gap

State: fixed

Found by the independent tester `gaps`, a model, in the fix of QP2. 4,400 of 5,490 readings were lost.

**Cause.** After a refusal, all requests had the present as `{{now}}`, and their replies were not checked.

**Fix.** Such a reply closes its gap only if it looks whole, or if the feed has twice in a row accepted the present right after refusing a window ([QY1](bug-qy1-refused-empty-range-never-closes.md)). A reply without its oldest rows then causes `source_dropped`. A first version counted all refusals, which three in a row exceeded. The statuses 401 and 429 are no refusal of the window.

**Cost.** A feed that refuses a past `{{now}}` sends each gap twice.

**Test.** tests/sources/test_catch_up.py: `test_refused_window_does_not_let_a_limited_reply_close_the_gap`.
