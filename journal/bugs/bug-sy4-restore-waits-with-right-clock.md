# SY4: a restored site without neighbors waits although its clock is right

State: documented refusal (docs/operations.md)

Found by the independent tester `serving-second`, a model. It is a cost of SV17's fix.

**Cause.** The backup was taken under a clock that was ahead. The site reads the same backup and the same clock as if the backup's time were
right and the present one behind. In both cases its clock does not tell how many steps followed the backup, so serving could break P5.

**Why SV17's fix stays.** In this very case 0.5.0 gives a wrong answer. With a minute between the backup and the loss, it had served step 14,550, and
was at 14,457 at 15 s after the restore. That is silent and cannot be taken back, while the 503 names its cause and one command ends it.

The 503 names `site force-recovery`. `test_lone_site_serves_from_a_backup_whose_clock_was_ahead` is expected to fail.

Since 0.7.0 this wait is the rule, which `test_lost_or_restored_site_never_takes_its_step_from_its_clock_alone` checks: [recovery-without-a-neighbor.md](../recovery-without-a-neighbor.md).
