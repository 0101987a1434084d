# Review of late steps and of loading replicas

This is an independent review of [late steps](../late-steps.md), of the work between steps, and of the handover from a replica that is loading its history.
All runs shared 3 cores, so they say nothing about time limits.

## Fixed

| Fault | How it showed | Fix |
|---|---|---|
| A reader of the checkpoints in another process could lose its step log to a commit. A backup or `site doctor` then called a healthy store corrupt, and a read could silently return the state of up to 3,600 steps earlier. | A test that commits between the snapshot and the scan of the log. All three reads failed, in both ways. | The replica log's loop moved to `Environment.begin_read_with_log`, which both stores use. |
| Loading hid a follower's recent stall, so it counted as a valid successor. | With three loading replicas whose workers stalled in turn, the simulator had 5 elections in 72 s instead of none. | `get_recent_fault` returns the worst fault. |
| A large site's gradient had its priority only in a due frame. If it did not fit there, it waited behind all embeddings in its last step. | Reading, and then a test. Its effect on the national load is unmeasured. | One function gives the priority in both kinds of frame. |
| The check of values built one history for a whole site, so it rejected every response of a site with several blocks. | `--uneven --values` reported 171 responses of the site with 300 detectors. | It uses the site's partition. All of those responses match. |

The replica log's loop compared its snapshot with `get_commit_id`. That id counts a commit as soon as its meta page is written, before any snapshot can see it, so the loop could spin for as long as that commit is stalled. It now compares two snapshots.

## Left as it is
This was fixed later, as [FC36](bug-fc36-forecast-of-part-of-a-post.md).

The model reads a history without a lock. A step that runs during a post can therefore send an embedding that has some of the post's readings and not others, and the next step replaces it.
With pauses and saturated CPUs, this is the likely cause of 2 mismatches in 1,033 recomputed responses, of 0.010 and 0.015 vehicles. Both used the same step of the large site, which ran during its post.
One matches if that embedding's flow row and speed row come from different versions. The other matches no such combination, and no combination of the blocks' versions, so its cause is not proven.

## Runs

| Run | Result |
|---|---|
| 6 uneven sites, each paused for 1 to 3 s every 3 to 17 s, as a whole or only its worker | No violation in 36,497 responses, apart from the two values above |
| The same pauses at each replica of 2 sites | No violation in 18,182 responses |
| 6 uneven sites on one core with 30 busy loops, for 15 s and then for 60 s | No violation in 19,091 responses. In the first 10 s of the short overload, the 4 sites that were examined saved 7 to 14 steps in 3 to 6 commits. After the first 10 s of the long one, they made at most 2 updates per 10 s. All trained again 1.5 s after its end. |
| All 28 broken builds, 4 at a time beside other runs | 27 were caught. `no-lease-wait-in-election` broke another check of P5 than the expected one, because the starved successors needed over 3 s to serve, which hid the overlap. Alone, the expected check caught it 311 times. |
| A simulated star of 30 leaves at a tenth of the budget, which stands for 300 | The hub kept every update. Its edges were fresh 59 to 80% of the time, and each applied 2.5 to 5.5 gradients a minute in each direction. |
| 6 uneven sites with `--values` and 7 scenarios, on saturated CPUs | All 1,233 values match. Only P8 failed, in 3 of 32 cases, with as few as 87% of the updates. |
| `power-loss`, `lose-embeddings` and `delay-spikes` again, on CPUs that were over 70% idle | No violation, and healthy sites kept every update. All 614 values match. |
| 2 replicated sites with 5 scenarios on saturated CPUs, and then on one core with 15 busy loops | No violation, and no handover from overload. The starved servers lost their leases, however, so that phase had 7 elections, and 43% of its requests failed. No earlier version was run for comparison. |
| `simulate --digest-model` with 600 schedules, and `--replicas` with 500 | No violation |
