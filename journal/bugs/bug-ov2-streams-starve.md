# OV2: Streams starve under a flood of requests

State: fixed

Found by the independent tester `overload`, a model. 5,000 streams got no byte for 40 s, and 475 were closed as idle.

**Cause.** Streams got 0.5 ms in each iteration of the loop, which took 0.2 s.

**Fix.** A slice is a quarter of the time since the previous one, between 0.5 and 100 ms. A stream is never idle.

**Cost.** Under a flood, streams take up to a fifth of the process's time.

**Test.** tests/server/test_many_clients.py: `test_streams_get_a_share_of_a_slow_loop`. overload/streams_starve.py fails before and passes after.
