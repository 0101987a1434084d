# SV23: the check of P8 failed, and dead neighbors starved a live edge

State: fixed

Recorded in docs/verification.md and [transport-state-machine.md](transport-state-machine.md), by models.

**The check.** Each of the last run's 11 failures included a restart of the site itself. The check took its closing poll from after the site's
own next fault, and counted a site as healthy 5 s after its restart even if it had not served yet. Both rules are replaced; a slow
start still misses its own target. The independent tester `serving-changes`, a model, read the change and agreed. It noted that
a late site is excused for the whole later fault.

The fault harness then ran all 30 scenarios with 20 sites on one shared machine: 0 of 538 cases were under 95% of their updates, and
no request of a healthy site failed. The run on several machines was not repeated.

**The starved edge.** At 5 KB/s, a frame to each dead edge in turn held the send window. Once one silent edge has an unacknowledged
frame and the window is short, silent edges are now probed only every 4 s. In the simulator, with six start times, the longest gap on the
live edge fell from 8 to 17 steps to 4 or 5.

**Tests.** `test_dead_edges_free_the_window_before_they_time_out`, `test_start_that_was_overdue_before_a_fault_misses_only_its_target` and
`test_own_fault_after_the_window_does_not_count_against_a_healthy_site`.
