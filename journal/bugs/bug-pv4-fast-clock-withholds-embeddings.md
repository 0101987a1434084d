# PV4: a start with a clock that is ahead withholds the embeddings

State: partly fixed

It follows from the fix of [PV3](bug-pv3-slow-clock-gives-second-pool.md).

**Cause.** A site without a complete ledger withholds all times up to its start. Without a neighbor's answer, its own clock also sets the region clock ([SV16](bug-sv16-wrong-clock-moves-region.md)), so nothing shows that it is ahead.
Once it is corrected, the site looks like one whose clock is behind, and that one must not send. That case needs `site force-recovery`, since any other lost site waits for a neighbor.

A lead of up to a week has that effect although a neighbor answers. On real processes, a restore with a clock that was 3 days ahead withheld the next 3 days.
Since the fix of [PV6](bug-pv6-slow-clock-shortens-withheld-past.md), any lead has it after a restore or a loss, and so has a neighbor's lead, up to a week beyond the region clock.

The site's own forecasts are unaffected, and its neighbors forecast as without it. A replay region has the same effect if its newest readings are deleted after such a start.

**Fixed for upgrades.** An upgraded site has its last step, so it has sent no later time. Its clock now counts only up to the saved region time, which still covers a clock that was behind at that step.
A rollback of its disk is found by its neighbors' records, as at any other start.

**Why the rest stays open.** Any rule that lowers the limit also lowers it for a clock that is behind, which is PV3. So a live site only reports it, as `embeddings_withheld`, while the limit is over an interval ahead of its origin.
Restoring an earlier backup ends it, because that replaces the ledger and sets a new limit. That was tested on the engine, and not on real processes. A site with replicas refuses such a restore.

**Not tried.** A command with which the operator states that the clock is right, and lowers the limit.

**Tests.** In `tests/engine/test_sent_pools.py`, `test_withheld_future_is_reported_until_another_restore_ends_it`, `test_unanswered_upgrade_with_a_clock_that_is_ahead_withholds_only_the_past`,
and the expected failure `test_time_that_is_a_year_ahead_at_a_loss_withholds_only_the_past[clock]`.
