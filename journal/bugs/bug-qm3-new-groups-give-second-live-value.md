# QM3: A change of the sent groups gives the live time a second value

State: fixed

Found by the independent tester `held`, a model, with `held/recent_correction_gives_second_value.py --add-detector`. One detector's newest reading was corrected, and the site got another detector within that interval.
The pool's learned channels went from 0.02 and 1.52 to -0.73 and 0.77, live and in training.

**Cause.** The saved versions of the newest origin were found by the key of their whole chunk. Any change of its detectors lost them, while the ledger kept the pool.

**Fix.** They are loaded by detector, like the digests, and are also kept for detectors that are in no chunk. The training row is [QM1](bug-qm1-restart-gives-training-row-second-value.md)'s fix. The format is unchanged.

**Cost.** Such a pool has no learned channels until the next interval, as after a restart. Loading a model state makes one more dictionary entry per sent detector.

**Test.** tests/engine/test_sent_values.py: `test_change_of_the_sent_groups_gives_the_live_time_no_second_value`.
