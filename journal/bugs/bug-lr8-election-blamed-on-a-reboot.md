# LR8: an ordinary election is blamed on a reboot or a restored disk

State: fixed

Found by the independent tester `longrun`, a model, in the 503s of one rolling restart under a pinned load. That election took about 3 s, which the tester did not
see again in 14 rolling restarts. Its length is not explained.

Cause: Every replica that had heard a majority in the last 2 s, and had no trainer, gave that cause, and advised `replica recover`.

Fix: It does so only if its own disk or the votes show that no verified majority is present. Otherwise it says that an election may be in progress.

Test: `tests/site/test_replica_problems.py`, whose first case failed without the fix.
