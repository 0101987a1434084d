# SW7: a restore that removed a future reading left a replay region 10 days ahead

State: fixed

Found by the independent tester `serving-review`, a model, with two stopped neighbors. A regression of FY8's fix.

**Cause.** The restored checkpoint predates the reading, and the only neighbor that had seen it was stopped. So no site counted the removal.

**Fix.** A start from lost or restored state counts as a removal, above the neighbors' counts.

**Cost and limit.** A start after `site force-recovery` looks like an ordinary one, and does not count. A counted start also ends the origins that only a silent relay supports.

**Test.** `test_start_without_the_last_checkpoint_counts_as_a_removal`.
