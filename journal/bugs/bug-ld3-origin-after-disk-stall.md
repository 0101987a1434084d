# LD3: the origin goes backward after a disk stall of all replicas

State: fixed

Found by the load script of the independent tester `record`, a model. 7 of 75,434 answers had the previous origin, 0.6 s after the start of
an interval and 0.2 s after a stall of 1.2 s.

Cause: The trainer does not change, unlike in RP19. A reading arrives, and a step is computed just before the interval starts. While it waits for its
commit, the trainer renews the preceding step's forecast, which lacks that reading and so takes the new origin at once. The committed step then
replaces it. That step has every reading, so it keeps its old origin for the 2 to 5 s for which a new origin waits for readings.

Fix: A publication whose origin precedes that of the served one is computed again before it is served. It takes the origin of that moment, so a
corrected wall clock or a removal in a replay region still moves it back. With real replicas, a post and then frozen follower disks across the start of 14 intervals
moved the origin back in all 14, and in none with the fix.

Cost: One more forecast in that case.

Test: `tests/engine/test_late_commit.py`, which failed without the fix.
