# FC25: The 60-minute error is `null` at 10 and 15 s

State: fixed

Found by the independent tester `values`, a model. It was `null` after 65 minutes of a steady feed.

**Cause.** 180 origins cover under an hour there.

**Fix.** The running errors cover at least 3 hours, which is 6 times the scoring at 10 s.

**Test.** tests/archive/test_recorder.py: `test_running_errors_have_every_horizon_at_the_shortest_interval`.
