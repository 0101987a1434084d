# DR13: The first replica of an outbound-only site never starts

State: fixed

Found by the independent tester `quorum`, a model. `replica add` succeeded with 127.0.0.1 as the first replica's address
(`quorum/outbound_only_replica_never_starts.py`).

**Cause.** The command took the card's placeholder host, and tested it only from the same machine.

**Fix.** It refuses a loopback address for a replica on another host, before any change, and takes `--first-host`.

**Cost.** One option.

**Test.** tests/cli/test_replicas.py: `test_first_addition_refuses_a_loopback_address_for_another_host`.
