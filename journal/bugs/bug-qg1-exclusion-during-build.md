# QG1: An exclusion that changes during a build has no effect

State: fixed

Found by the independent tester `queue`, a model, in [the history's queue](../history-queue.md) before its release. An `unknown_period` that was added or removed then was ignored, also after a restart.

**Cause.** The adoption gave the new exclusions to the finished candidate, and then found them equal to the block's.

**Fix.** The block inherits the candidate's `needs_reload`.

**Test.** tests/worker/test_history_queue.py: `test_exclusion_that_is_declared_during_a_build_takes_effect`. The script is `queue/exclusion_during_build.py`.
