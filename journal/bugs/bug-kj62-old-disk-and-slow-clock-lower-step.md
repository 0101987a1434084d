# KJ62: An old disk and a slow clock lower the served step

State: open

The remainder of [SV17](bug-sv17-wrong-clock-breaks-promises.md), which was stated only as a limit of P5. The review of known bugs, a model, listed it.

**Cause.** The disk has lost the step, no answering neighbor has recorded it, and the clock is behind.

**Why it stays open.** A model that did not write SV17's argument checked it, and it holds: the site's inputs equal those of an ordinary restart, after which P8 forbids waiting. The boot id and the copy in memory do not help, since a machine's snapshot restores both.
Where the site knows of the loss, it waits already. Going back to an earlier release is another case: that code is released, and cannot be changed.

**Test.** The expected failure `test_unanswered_start_from_an_old_disk_with_a_slow_clock_lowers_no_step` in tests/engine/test_recovery.py.
