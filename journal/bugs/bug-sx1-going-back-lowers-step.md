# SX1: going back to 0.5.0 lowered the step

State: documented limit (docs/promises.md)

Found by the independent tester `serving-changes`, a model: -10,365 steps in a region of 60 days.

**Cause.** The fix of [SV31](bug-sv31-new-member-moves-step.md) jumped to the nominal time at the upgrade, and 0.5.0 resumes below that.

**Fix.** An upgraded site with its saved state omits the 0.1% for 14 days; its checkpoint has the end of that period. A restored, lost or
new site still jumps, since only that bounds the leads that 0.5.0 left in a region.

**Still open.** Going back lowers the step after such a jump, or after 14 days. Within the 14 days, an unnoticed rollback of a disk to before a jump lowers
it if no neighbor answers, as in 0.5.0.

No rule avoids both. 0.5.0 may have served 1.001 times the region's age (SV31) without a trace on an older disk, so P5 makes 0.6.0 resume there.
After going back, 0.5.0 reads only its backup, its clock and neighbors of its own release. All three are the same whether or not 0.6.0 has jumped.
`test_steps_stay_those_of_the_earlier_release_after_two_weeks` is expected to fail.

**Test.** `test_upgraded_site_keeps_the_steps_of_its_earlier_release_for_two_weeks`.

Since 0.7.0 going back to an earlier release is outside P5, and the 14 days are deleted: [recovery-without-a-neighbor.md](../recovery-without-a-neighbor.md).
