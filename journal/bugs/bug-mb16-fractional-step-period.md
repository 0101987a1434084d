# MB16: A fractional step period ends all edges of an old region

State: fixed

Found by the independent tester `edges`, a model (`edges/fractional_step_period_ends_edges.py`).

**Cause.** The codec rounded the period to microseconds, so its step drifted from the engine's until no age fit into a byte.

**Fix.** The codec uses the exact period if both ends offer the feature `EXACT_PERIOD`. Without that negotiation, a neighbor of 0.7.0 would decode wrong tags.

**Cost.** None. An edge to a site of 0.7.0 keeps the bug until that is upgraded.

**Test.** tests/protocol/test_codec.py: `test_fractional_step_period_keeps_the_tags`.
