# SV5: an embedding of a fast clock was served for 7 steps

State: fixed

Found by the independent tester `core`, a model, with a neighbor whose clock ran 5% fast.

**Cause.** Tags up to 3 steps ahead of the local clock were accepted, and aged only once that clock had reached them.

**Fix.** The expiry of [SV4](bug-sv4-slow-link-hides-staleness.md) counts from the send time, which is never after the arrival. Tags of an
ignored clock may lead by one step only.

**Test.** `test_embedding_of_a_fast_clock_expires_four_steps_after_its_arrival`.
