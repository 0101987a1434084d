# SV17: with a wrong clock a step can go backward, and an input was too old

State: fixed where the site knows of the loss; the rest is [KJ62](bug-kj62-old-disk-and-slow-clock-lower-step.md)

Recorded in [step-rollback.md](../step-rollback.md) and [peer-protocol.md](../peer-protocol.md), by models.

The stale input is fixed by the echo of [SV4](bug-sv4-slow-link-hides-staleness.md), which needs no wall clock:
`test_restart_with_a_wrong_wall_clock_behind_a_slow_link_uses_no_stale_input`.

Two rollbacks were avoidable, because a clock provably is or was wrong, as after a reset to 1970.

| Case | Now | Test |
|---|---|---|
| A lost or restored site without neighbors started from any clock | It waits while the clock is before its saved step or the region's creation | `test_site_without_neighbors_waits_while_its_wall_clock_is_provably_behind` |
| A start took the earliest of its own and its neighbors' clocks | One before the region's creation is ignored | `test_wall_clock_before_the_creation_does_not_hold_back_an_old_disk` |

The rest has no fix. Take an isolated site that saves step s at time t. In one run it restarts at t + 10 s. In another it serves for a day,
and then restarts from an image of time t with a clock that shows t + 10 s. Its disk, clocks and frames are the same in both. P8 requires
it to serve in the first, and any step that it picks is too low for a long enough second run.

Since 0.7.0 a lost or restored site without neighbors waits for `site force-recovery`, whatever its clock shows: [recovery-without-a-neighbor.md](../recovery-without-a-neighbor.md).
