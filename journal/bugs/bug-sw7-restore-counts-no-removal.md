# SW7: a restore that removed a future reading left a replay region 10 days ahead

State: fixed

Found by the independent tester `serving-review`, a model, with two stopped neighbors. A regression of FY8's fix.

**Cause.** The restored checkpoint predates the reading, and the only neighbor that had seen it was stopped. So no site counted the removal.

**Fix.** A start from lost or restored state counts as a removal, above the neighbors' counts. The first fix missed a start after
`site force-recovery`, as the fixer `serving`, a model, showed by a test. Such a site hears no count at first, so its checkpoint now keeps
`has_uncounted_removal` until a serving neighbor has answered. Checkpoints without that field stay valid.

**Cost.** A counted start also ends the origins that only a silent relay supports.

**Tests.** `test_start_without_the_last_checkpoint_counts_as_a_removal`, and `test_forced_start_counts_one_removal_once_a_neighbor_serves`, which failed
before the second fix.
