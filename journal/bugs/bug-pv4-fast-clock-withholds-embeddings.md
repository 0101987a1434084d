# PV4: an unanswered start with a clock that is ahead withholds the embeddings

State: open

It follows from the fix of [PV3](bug-pv3-slow-clock-gives-second-pool.md).

**Cause.** A site without a complete ledger withholds all times up to its start. Without a neighbor's answer, its own clock also sets the region clock ([SV16](bug-sv16-wrong-clock-moves-region.md)), so nothing shows that it is ahead.
Once it is corrected, the site looks like one whose clock is behind, and that one must not send. That case needs an upgrade or `site force-recovery`, since any other lost site waits for a neighbor.

A lead of up to a week has that effect although a neighbor answers. On real processes, a restore with a clock that was 3 days ahead withheld the next 3 days.

The site's own forecasts are unaffected, and its neighbors forecast as without it. No problem reports it. A replay region has the same effect if its newest readings are deleted after such a start.

**Not tried.** A command with which the operator states that the clock is right, and lowers the limit.

**Test.** The expected failure `tests/engine/test_sent_pools.py::test_unanswered_upgrade_with_a_clock_that_is_ahead_withholds_only_the_past`.
