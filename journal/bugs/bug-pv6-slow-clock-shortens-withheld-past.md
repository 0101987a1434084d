# PV6: a clock that is behind shortens the withheld past of a site that no neighbor remembers

State: fixed

Found by [the review of the privacy fixes](store-review.md).

**Cause.** A restored or lost site withholds the times up to its last step, which it estimates from its clock, its checkpoint and its neighbors' records. Without a recent record, only the clocks are left.
If its own is behind, it takes that. Since the fix of [PV3](bug-pv3-slow-clock-gives-second-pool.md), it also takes the neighbors' if their wall clocks and the region clock are all over a week behind its own.
In both cases, clocks at day 10 and day 30 gave the limit day 10. Once the wrong clock is corrected, readings of the days in between can get new pools.

**Fix.** If steps are missing, the limit is at least the site's own clock, and at least the latest neighbor's clock, up to a week ahead of the region clock. It is never lower than before.
An upgrade keeps its earlier limit, since its checkpoint has the time of the last step.

| Rejected option | Reason |
|---|---|
| Trust the earlier clock if that neighbor remembers the site | A neighbor that was reset to a snapshot remembers an old step, and has the matching clock. |
| Trust the earlier clock if the two differ by months | It passes both tests, but only moves the leak to a larger error. |
| The region clock as a lower bound | One start with a clock a year ahead moves it for good ([SV16](bug-sv16-wrong-clock-moves-region.md)), and would silence every later restore for a year. |
| A neighbor's clock without a bound | One running neighbor's wrong clock would silence the site for any time. |

**Price.** [PV4](bug-pv4-fast-clock-withholds-embeddings.md) is wider: after a restore or a loss, the site's own fast clock counts in full although a neighbor answers, and a neighbor's counts too.

**Limit.** If the site's clock is behind, no neighbor remembers its last step, and either all neighbors' clocks are behind or the region clock is over a week behind, the limit is still too low. docs/privacy.md says so.

**Tests.** `test_lost_site_that_no_neighbor_remembers_withholds_up_to_the_later_clock` and `test_later_clock_extends_the_withheld_times_only_if_steps_are_missing` in `tests/engine/test_sent_pools.py`.
The case `clock` of `test_time_that_is_a_year_ahead_at_a_loss_withholds_only_the_past` required the leak: the site cannot tell its inputs from those of a neighbor that is a year behind. It is now an expected failure of PV4, with the same assertions.
