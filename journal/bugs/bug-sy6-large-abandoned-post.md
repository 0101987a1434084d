# SY6: a large abandoned post was stored after a pause, over a correction at another replica

State: fixed

Found by the independent tester `serving-second`, a model. A remainder of CN4.

**Cause.** The end of the body waited in the client's kernel and arrived after the pause, so the request looked new.

**Fix.** A request also counts as having waited if its head is read within 1 s of a pause, which a late timer reveals.

**Failed attempt.** A missing lease did not reveal the pause: the replica had one again when it read the head.

**Test.** `test_abandoned_post_whose_end_arrives_after_a_pause_is_not_stored`.
