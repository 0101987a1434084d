# PV6: a clock that is behind shortens the withheld past of a site that no neighbor remembers

State: open

Found by [the review of the privacy fixes](store-review.md).

**Cause.** A restored or lost site withholds the times up to its last step, which it estimates from its clock, its checkpoint and its neighbors' records. Without a recent record, only the clocks are left.
If its own is behind, it takes that. Since the fix of [PV3](bug-pv3-slow-clock-gives-second-pool.md), it also takes the neighbors' if their wall clocks and the region clock are all over a week behind its own.
In both cases, clocks at day 10 and day 30 gave the limit day 10. Once the wrong clock is corrected, readings of the days in between can get new pools.

**Not chosen.** The later clock would be safe, but then one site that has started with a clock a year ahead would silence each restored neighbor for a year ([PV4](bug-pv4-fast-clock-withholds-embeddings.md)).

**Test.** The expected failure `tests/engine/test_sent_pools.py::test_lost_site_that_no_neighbor_remembers_withholds_up_to_the_later_clock`.
