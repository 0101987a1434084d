# CM10: an import that spans the first `replica add` reaches only one replica

State: fixed

Found by the independent tester `commands`, a model. Two replicas lacked 66,000 of 144,000 confirmed readings. `region generate-history` did
the same across the first start.

Cause: Both looked for replicas before a write, and held no lock.

Fix: A direct write holds a shared lock on the store, which the conversion needs exclusively. `generate-history` holds the site's lock for
each write, or uses the log. Cost: `replica add` fails after 10 s beside a suspended import.

Test: `tests/cli/test_replicas.py::test_site_is_not_converted_during_a_direct_write` and
`test_replicas_cannot_start_while_their_history_is_written`. tests/end_to_end/test_first_replica.py compares both replicas' readings, and
failed without the shared lock.
