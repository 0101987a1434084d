# SV17: with a wrong clock a step can go backward, and an input was too old

State: partly fixed

Recorded in [step-rollback.md](step-rollback.md) and [peer-protocol.md](peer-protocol.md), by models.

The stale input is fixed by the echo of [SV4](bug-sv4-slow-link-hides-staleness.md), which needs no wall clock:
`test_restart_with_a_wrong_wall_clock_behind_a_slow_link_uses_no_stale_input`.

The rollback has no fix. If the disk lost the step, no reachable neighbor recorded it and the clock is wrong, nothing that the site can read
depends on that step; step-rollback.md has the argument. `test_lost_site_without_neighbors_and_with_a_wrong_clock_resumes_above_its_step`
is expected to fail.
