# SV23: the check of P8 failed, and dead neighbors starved a live edge

State: partly fixed

Recorded in docs/verification.md and [transport-state-machine.md](../transport-state-machine.md), by models.

**The check.** In 8 of the last run's 11 failures, it took its closing poll from after the site's own next fault. It now uses no such
poll, and counts a gap of over 1.5 s before that fault as time without updates.

**Slow starts, still open.** The other 3, and all 48 failed requests, were sites that needed over 5 s to restart, six on one core. A first change
excused such a site without bound. That weakened the check, and is undone. Six sites on one saturated core still need 9.0 and 12.8 s,
of which all but 2 s pass before the engine starts. That is a limit of speed ([SV30](bug-sv30-slow-restarts-and-outages.md)), so the run on
several machines, which was not repeated, would probably fail there again.

With the limit of 5 s, the fault harness ran all 30 scenarios with 20 sites on one shared machine: 0 of 538 cases were under 95% of their updates,
no request of a healthy site failed, and every site served within 1.3 s.

On two saturated cores, killed sites [served after 30 s once, and not within 40 s twice](../fewer-cores.md#a-restart-on-saturated-cores).

**A hub, still open.** With 151 sites on 8 cores that were 87 to 95% busy, the hub's step thread ran for 0.42 s of each second, and waited for 0.33 s behind the servers.
On [several machines](../several-machines.md), a hub of 5,000 detectors on 6a2e9fc8 kept 33% and 54% of its updates for about 20 s, both times when 18 of its 150 neighbors lost power. That violates P8, and its machine was half idle.
Both periods overlapped an old correction, whose screening shares the GIL with the steps. That cause is a guess. On 511e3f13, without replicas and without a feed, the same kills cost no update, so this case has no test of its own.

**The starved edge.** At 5 KB/s, a frame to each dead edge in turn held the send window. Once one silent edge has an unacknowledged
frame and the window is short, silent edges are now probed only every 4 s. In the simulator, with six start times, the longest gap on the
live edge fell from 8 to 17 steps to 4 or 5.

**Tests.** `test_dead_edges_free_the_window_before_they_time_out`, `test_site_counts_as_healthy_5_s_after_its_restart_even_if_it_has_not_served`,
`test_own_fault_after_the_window_does_not_count_against_a_healthy_site` and `test_own_later_fault_does_not_hide_a_stall_without_polls`.
`test_a_site_with_a_small_share_of_a_core_serves_within_5_s` is expected to fail.
