# WK4: A closure waits for unrelated screening

State: fixed

Found by the independent testers `blocks` and `promises`, models. A reopening took 25 s, a follower's closure 8 s, and a failover took a served closure back.

**Cause.** Only the maintenance thread noticed a changed file, between its long stages. Each annotation also waited for any copy of its block.

**Fix.** The thread that follows the files does no bulk work, at any replica. An annotation of the last day is applied in place, and a concurrent copy gets it before it replaces the block. The scripts' delays are 0.5 and 0.6 s.

**Cost.** Removing an annotation that began over a day ago still screens its block from that day on, which takes about 0.1 s per day.

**Test.** tests/worker/test_history_queue.py: `test_closure_applies_while_its_block_screens_a_correction_and_outlasts_that`. The script is `blocks/annotation_waits_for_screening.py`.
