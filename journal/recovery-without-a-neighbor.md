# A lost or restored site never takes its step from its clock alone

**Problem.** In 0.6.0 a site without neighbors restarted from its wall clock after a loss, unless that clock was before its last saved
step. A clock that was 60 s behind made its step go backward (SV17), and a backup from a clock that had been ahead made it wait although
the clock was right (SY4). The site reads the same bytes in the good and the bad case, so every test of the clock was a guess.

| Option | Result |
|---|---|
| Refine the test of the clock | No input separates the cases; see [the note on SV17](bugs/bug-sv17-wrong-clock-breaks-promises.md). |
| Keep the highest step outside `state/` | It helps only if `state/` alone is lost, and costs a write per step. Not built. |
| Wait for a serving neighbor or for `site force-recovery` | Chosen. It is the rule that sites with neighbors already had, so it deletes a branch. |

**Cost.** The operator of a site without neighbors runs one more command after a restore. It prints the clock that the site will trust.

**Check.** The simulator had no site without neighbors, which is why it never showed SV17. With
`splitcast simulate --sites 1 --schedules 1000 --digest-model`, the engine of 0.6.0 breaks the rule in 315 schedules, and this one in none.
There are still 19 counted rollbacks. The checker allows one only with a clock fault and a disk that lost the step, which is the limit
in docs/promises.md. The first run showed 86 violations in 100 schedules: the liveness check demanded a joint forecast of a lone site.

## The 14 days after an upgrade

0.6.0 delayed its jump to the nominal time for 14 days, so that a site could go back to 0.5.0. Going back is now outside P5, so the delay and
the checkpoint's `nominal_start_time` are deleted. That only raises a start time, so no step goes backward in an upgrade
(`test_upgrade_never_lowers_the_step`). The fence used the field's absence to recognize a checkpoint of 0.5.0, and now uses that of
`justified_time`, which is as old. 0.6.0 would take a checkpoint without the field for one of 0.5.0, so the format is now 4.
