# PV1: the union of the low-count groups changed for past times

State: fixed

**Cause.** `DisclosureRules.compute_pooling` merged groups by today's mean counts, and applied the result to every time in a batch. The ledger recorded the manifest's groups, and not their union.
So a mean count that crossed `low_count`, or a group whose members were all retired, gave a past time a second union. The difference could be a group with one working member.

**Fix.** The ledger records [the pools that were sent](../pool-ledger.md), of which the union is one. A crossing changes only later times, so it needs no hysteresis.

**Test.** `test_union_of_low_count_groups_for_one_time_does_not_change_by_one_detector`, and the property test in `tests/engine/test_pool_invariant.py`.
