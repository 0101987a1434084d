# SV35: going back a release stays at 503 beside an upgraded only neighbor

State: documented refusal (docs/operations.md)

Found by the independent tester `membership`, a model.

A restored site waits for a serving neighbor, and an edge between two wire versions carries no clock. The site that waits runs the
earlier release, which this one cannot change. The upgraded neighbor could end the wait only by speaking the earlier format, and no
code is kept for earlier programs. So it is that rule which excludes a fix; heartbeats in wire format 3 were not built.
docs/operations.md now names `site force-recovery` for this case, which is no fix.

`test_restored_site_serves_beside_an_only_neighbor_of_another_release` is expected to fail.

Since 0.7.0 this wait is the rule, which `test_lost_or_restored_site_never_takes_its_step_from_its_clock_alone` checks: [recovery-without-a-neighbor.md](../recovery-without-a-neighbor.md).
