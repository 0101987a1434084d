# SV39: one neighbor could move the region's step by up to 100 years

State: fixed

Found by a model in a review of changed tests. A regression of [SV2](bug-sv2-step-rollback-in-old-region.md)'s fix, in no release.

**Cause.** An unanswered start must follow its wall clock (P5), and its neighbors must then follow it. The accepted lead was raised from
1 to 100 years for that, and so also for a corrupt frame or a jump of a running site's clock. Four tests were scaled along.

**Fix.** A frame states the justified time: what wall clocks at starts have set, plus the steps since. A receiver accepts one year beyond
that or the region's age, and passes the justified time on. The four tests have the figures of 0.5.0 again.

**Rejected on paper.** A cap on an unanswered start brings SV2 back for an old disk image. Waiting for a neighbor after a long downtime
breaks P8, and two sites on one machine would confirm each other's wrong clock. A limit of one year alone isolates such a site for good.

**Cost.** Two bytes per frame. A start with a wrong wall clock still moves the region ([SV16](bug-sv16-wrong-clock-moves-region.md)).

**Tests.** `test_jump_of_400_days_is_rejected_also_after_its_site_restarts`, `test_start_with_a_wrong_wall_clock_excludes_no_site_years_later`
and `test_out_of_range_time_is_rejected`.
