# SV31: a new member moved the step, and a restored site then went back

State: fixed

Found by the independent tester `membership`, a model: -10,367 steps in a region of 60 days, with right clocks.

**Cause.** An unanswered start added 0.1% of its downtime, for a new member of the region's whole age. All sites followed, and no estimate
from an earlier checkpoint included that jump.

**Fix.** The region clock follows a nominal time, 1.001 times the region's age by the wall clock. A start jumps to it, and a running site
slews toward it. So a start moves nothing, and the estimate needs no checkpoint. Regions of earlier releases are at or below it, and jump once,
[14 days after the upgrade](bug-sx1-going-back-lowers-step.md).

**Rejected on paper.** Without a margin, one host's drift takes the region ahead of the wall clock without bound. Jumping only at unanswered
starts leaves a rollback after a jump that no neighbor saw. Jumping at every start makes each restart ripple through the region.

**Cost.** A step lasts 499.5 ms.

**Tests.** `test_start_of_a_new_member_does_not_move_an_old_region` and `test_site_resumes_above_the_step_that_a_new_member_gave_it`.
