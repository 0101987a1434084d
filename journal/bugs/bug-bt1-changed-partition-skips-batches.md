# BT1: A block loses batches when a detector is added or retired

State: fixed

Found by a developer, a model, who read the schedule to explain a row that 0.7.0 missed on idle cores: a city's worst detector trained on 11.9 batches a minute, which is 19 of 24.
In that load a city retires a detector, which moves 22 of its 25 blocks forward by one index. By the schedule, a block then loses 3 batches at most steps of a set, and 5 at 4 of the 64. That run's logs are gone, so its step is unknown.

**Cause.** Each block trains in one window of 8 steps per set, and the window follows from the block's index and the number of blocks. A new partition changes both.
A block whose window was still to come could get one that had passed, and so lose up to all 8 batches of the set. The edges that only this block attends to lost the same batches.

**Fix.** The old windows stay until the set ends. A new block takes those of the old blocks that had its detectors.

**Rejected.** Training every batch whose turn has passed in a later step would also make up for shed updates. But a city would then train three times as many blocks in each step that it keeps, so shedding would save nothing.

**Cost.** A list of 64 steps per change of the partition.

**Test.** tests/model/test_blocks.py: `test_detector_trains_on_each_batch_of_the_set_in_which_the_partition_changes`.
