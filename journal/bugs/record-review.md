# Review of the step record and of worker restarts

An independent review of [the small step record](../step-record.md), [the update rate](../update-rate.md) and [worker restarts](../worker-restarts.md).

## Bugs

| Bug | Cause | Fix |
|---|---|---|
| With `uses_per_batch` below 8, a changed model was in use for up to 28 s before a step saved it. | Only an update saves arrays, and records the sent groups. Such a site has up to 56 idle steps in a row, which still serve forecasts and send embeddings. A second change in that time forgot the first one's groups, so overlapping ones were not withheld. | The first step after `load_state` is never idle. `tests/engine/test_restored_weights.py` compares the disk with the arrays in use after every step. |
| A new replica reported `replica_store_corrupt`, and advised to check its disk. | A follower resets its log before it installs a snapshot, and its stores count as lost meanwhile. The report was suppressed while the replica's lag was unknown, which ends at that reset. | The fault `awaits_snapshot` names this state, and is reported as `replica_catching_up`. The guess from the lag is gone. |
| A replicated site of over 16 blocks sent and logged its whole model twice per change of the serving weights. | The coders compare parts by index, and two arrays exist only during that change. | `CheckpointEncoder` keeps each array's index. |
| The harness crashed with `--values`, in `umount` and in `rmtree`. | Its sampler opened the stores of killed sites, and recreated their files. | It skips killed sites, and a kill waits for the sample in progress. |
| Its samples took 200 MB per site in six minutes. | The blocks' training weights counted as a change of the serving state. | They are ignored. |

A step that is shed for lack of CPU time also saves no array, as in 0.6.0. A restart converts the saved arrays to the same weights.

## What held

- A step log that 0.6.0 left after SIGKILL gives the same bytes in both releases. A site continued from it, and from a backup of 0.6.0.
- The server counts its threads and forks without an `await` between the two, so no thread can start or hold a lock. `tests/server/test_processes.py` now covers both ways to start a child.
- A replacement worker shares only the standard streams, the shared records, the directory's lock and libuv's pipe with its server. It has a copy of the server's memory, with its keys, which it could read from the directory anyway.
- Six workers were killed under load, and `uses_per_batch` went through 1, 4, an invalid 3 and 8. All 47,361 requests succeeded, and no step went backward.

## Fault harness

Other work shared the machine, whose load average was 35 to 480. No run violated a promise other than P8, and all 3,854 recomputed responses were right.

| Run | Load | Result |
|---|---|---|
| All 32 scenarios without replicas, in three runs of 6 or 10 sites | 70 to 480 | P8's update rate failed in 37 of 277 cases, in seven scenarios that ran while the load rose above 100. |
| Those seven scenarios again, with `kill-workers` and `power-loss` | 35 to 150 | P8 held in all 68 cases. |
| With replicas and `--values`, 13 scenarios, before the replica's step log | 90 to 480 | No violation. Failovers took up to 28 s. |
| With replicas, all 15 scenarios, with the step log | 85 to 160 | No violation. After `power-loss-all` and `kill-majority`, the sites needed over 10 s. |
| With replicas and `--values`, 7 faults with two power losses | 35 | No violation, and no missed time limit. |
| With replicas, all 15 scenarios on 3 sites, at c24e05a8 | 35 | No violation and no missed time limit in 92,502 requests. |

One more run of `pause-tenth` is void. The shell that had started the harness ended during the pause, and the stopped site died of SIGHUP. A stopped `sleep` does the same.
