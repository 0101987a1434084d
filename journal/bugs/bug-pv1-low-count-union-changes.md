# PV1: the union of the low-count groups changes for past times

State: open

**Cause.** `DisclosureRules.compute_pooling` merges groups by today's mean counts, and applies the result to every time in a batch. `GroupLedger` records the manifest's groups, and not their union.
So the union is withheld only while one of the current groups is. A mean count that crosses `low_count` changes no group, and a group whose members are all retired has no row to compare.
The pooling rule of 0.6.0 is the same, and that release had no ledger.

**Effect.** The difference of two unions is at least one group, but that group may have a single live member. The live channels are rounded to 8 levels of each sign, which
hides much of one part in 13. No attack was measured.

**Why it is open.** The ledger would have to record the union. A mean count near `low_count` would then withhold the past at each crossing, so the rule also needs hysteresis.

**Test.** `test_union_of_low_count_groups_for_one_time_does_not_change_by_one_detector` is expected to fail. The case of a retired group follows from reading the code.
