# QB14: A rejected class counts as 0

State: fixed

Found by the independent tester `connectors`, a model. With `absent_lanes = "zero"`, 5 was stored for 55.

**Cause.** A record that was rejected early looked absent.

**Fix.** It makes its reading incomplete. If its time is unknown, that holds for each reading of its detector that lacks its lane.

**Cost.** Those readings are rejected.

**Test.** tests/ingest/test_mappings.py: `test_rejected_class_does_not_count_as_zero`.
