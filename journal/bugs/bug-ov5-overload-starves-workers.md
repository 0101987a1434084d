# OV5: Just above the capacity, the workers starve

State: fixed

Found by the independent tester of overload, a model, with `overload/load_and_check.py`. At 1.2, 2 and 4 times the capacity, the small sites used 57, 4 and 1% of their neighbors, and up to 70 of 102 posts failed.
Forecasts were still served, but from old readings and without neighbors.

**Cause.** The kernel ran every server before any worker, and nothing bounded the servers' share. Storing posts and exchanging embeddings had the same low weight as training.

**Fix.** While the workers on a set of CPUs wait for those CPUs, all busy servers there pause between their polls. [Servers pause while workers starve](../poll-period.md) has the design, the failed attempts and the figures.

**What remains.** It does not hold on a host that withholds a third of the CPUs, or for the first 8 s of a small rise. Both are part of [SV23](bug-sv23-p8-check-fails.md).

**Cost.** Beyond the capacity, fewer requests are answered than before, and they wait for 10 to 200 ms. Each server writes one row to a file under `/dev/shm`, one to four times a second.

**Tests.** tests/end_to_end/test_overload.py floods nine sites on one CPU. Their step threads got 1 to 2% of the servers' time before, and 10% now. tests/http/test_poll_control.py and tests/server/test_poll_pacer.py cover the control and the pauses.
