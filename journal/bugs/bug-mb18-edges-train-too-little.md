# MB18: Edges train too little at `uses_per_batch = 1`, and over IPv6

State: fixed

Found by the independent tester `edges`, a model (`edges/small_device_applies_no_gradient.py`, `ipv6_hub_trains_less.py`).

**Cause.** An idle step discarded its gradients, because later uses of the batch return further ones. A large neighbor returns them in only one or two cycles, which may all be idle.
The rates were planned with the headers of IPv4.

**Fix.** An idle step applies the gradients of a neighbor from which a whole set has brought none in the other steps. Edges with an IPv6 address in the manifest are planned with its headers.

**Cost.** Up to one or two more cycles of updates per large neighbor. A hub over IPv6 halves its frames at fewer neighbors.

**Test.** tests/engine/test_update_rate.py: `test_gradients_of_a_neighbor_that_trains_only_in_idle_cycles_are_applied`. tests/protocol/test_rates.py: `test_hub_plans_with_the_larger_headers_of_ipv6`.

**Limit.** A host name that resolves to IPv6 is still planned as IPv4.

The worst edge of a replicated hub has another cause: [KJ71](bug-kj71-slow-commit-starves-edges.md).
