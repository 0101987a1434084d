# QC2: A repeated post stores the parts that 0.5.0 has undone

State: open

Found by the independent tester `tools`, a model. The undone readings returned after the upgrade.

**Cause.** A legacy request is applied again wherever no layer of its period exists, and the undo of 0.5.0 erased the parts.

**Test.** tests/compatibility/test_earlier_releases.py: `test_repeated_post_stores_no_part_that_was_undone_before_the_upgrade`. The scripts are in [experiments/finds/tools](../experiments/finds/tools/FINDS.md).
