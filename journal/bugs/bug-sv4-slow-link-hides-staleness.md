# SV4: a slow link hid the age of an input

State: fixed

Found by the independent tester `core`, a model: with 2 s of delay, 400 of 400 forecasts used an input 4 or 5 steps stale.

**Cause.** The age was counted on the receiver's region clock, which it had set from the same delayed frames.

**Fix.** Each frame carries a lower bound on the receiver's monotonic clock: the send time of the last frame from it, plus 99% of the time
since. An embedding expires when its sender's clock may have passed 3.9 steps after its tag, or by the earlier rule if that is sooner.
A frame without an echo of this incarnation proves nothing, and its embedding is not used.

**Cost.** Wire version 4, and 8 bytes per frame. The round trip counts as age, not only the one-way delay. In the simulator, forecasts use
this share of neighbors at round trips of 0.45, 0.6, 1 and 2 s: 100, 88, 31 and 0%; before, 100, 97, 56 and 13%.

**Tests.** `test_delay_that_the_echo_reveals_counts_as_age` in `tests/engine/test_receiver.py`. The simulator now checks real-time
staleness under wrong wall clocks too.
