# QT4: A feed that refuses a short backlog gets no live poll for up to an hour

State: fixed

Found by the independent tester `gaps`, a model, in the fix of QP1.

**Cause.** A failed live poll left its backlog to the catch-up only if that exceeded the overlap.

**Fix.** The second failure in a row does too.

**Cost.** A gap and its request after each such outage.

**Test.** tests/sources/test_catch_up.py: `test_live_polls_resume_at_a_feed_that_refuses_the_backlog`.
