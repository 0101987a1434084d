# SV43: the test of the demo's port failed now and then

State: fixed

Found by the test suite, once. The demo was right.

**Cause.** The test probed its ports with `SO_REUSEADDR`, and the demo binds without it. So the demo skipped a port that an earlier test had left in `TIME_WAIT`.

**Fix.** The test probes as the demo does. With such a port in 124 of the 125 blocks, it failed before and passes now.

**Test.** `test_demo_stays_beside_its_port_and_stops_after_its_duration`, with the same assertions.
