# Finds at the limits of large sites, and under overload

No confirmed reading was lost, and no forecast was wrong. The times are from 2 to 4 cores of a busy machine. Paths of code are relative to `src/splitcast/`.
The finds are of a865c073. QO1 and QO2 were partly fixed by 97990a18.

## QO1 (rank 2). A replica's own transfer throttles clients that do not use its uplink

- **Class:** Requests starve. A regression.
- **Promises:** R1, R18.
- **Trigger:** A follower restarts with an empty `state/`, behind 5 Mbit/s with a queue of 400 ms and Reno. The trainer's clients are on its own machine.
- **Expected:** About 880 answers a second, as before the restart.
- **Got:** 72 for the whole snapshot. At 10 Mbit/s, 3,000 fell to 550, and posts of 7 MB delayed requests by 1.3 s.
- **Control:** It passes without the restart, and on 0.7.0. So did one run with BBR at 10 Mbit/s, and one at 20 Mbit/s with a queue of 300 ms.
- **Cause:** `_observe_acknowledgments` (`replica/uplink_monitor.py`) shrinks the window for responses at any delay of its probes, whoever causes it.
- **Repeated:** 3 of 3. The script passes on 97990a18, where only large posts still have that effect.
- **Script:** `snapshot_throttles_local_clients.py`

## QO2 (rank 1). A few old rows make a large site's posts fail

- **Class:** The feed is refused, in plain use. 0.7.0 does the same.
- **Promises:** B1, and rule 2 of the family WK: a live reading never waits for unrelated bulk work.
- **Trigger:** At 20,000 detectors, (a) the feed repeats the last rows of 45 detectors that stopped at different times of the last day, or (b) a client posts one detector's last day, which is 30 KB.
- **Expected:** 200 within a second.
- **Got:** (a) 503 after 5 s for every post. With 300 such detectors, the live rows were stored last, about 15 s later. (b) 503 for that post and for the feed's next one, also with replicas.
- **Control:** Both pass without the old rows, or with only the last hour.
- **Cause:** `split_contents` and `plan_request` (`storage/readings/posts.py`) bound a post's own cells. Its cost is that of rewriting each chunk that it touches, about 0.15 s, even if no value changes.
- **Repeated:** (a) 14 of 14 posts in 3 runs, and (b) 4 of 4 runs; one run of each was on 0.7.0.
- **Scripts:** (a) `stale_rows_stop_feed.py`, (b) `one_detector_blocks_feed.py`, which passes on 97990a18.
- **A cost of the fix:** At 5,000 detectors, 12 concurrent posts with 6 old rows each took 1.5 to 4.2 s, and take 4.0 to 6.6 s on 97990a18, in 3 runs of each. `deploy/haproxy.cfg` allows 6 s.
  By the code, they now pass one at a time through the bulk queue, so live rows wait for the other posts' old ones. `concurrent_stale_rows.py` shows that.

## QO3 (no bug). A site with a few working detectors sends zeros from the top of an hour

If 6 of 11 detectors are silent from minute 50 to minute 9, the embedding is empty from minute 0 to 9. If all are silent, it is not. That is the symptom of [run 5](../../../several-machines.md), whose own cause was not recorded.
`ChunkGatherer.gather` (`model/encoder_inputs.py`) keeps the earlier pools only if under 3 detectors work. It is labeled, and [stays](../../../bugs/bug-qo3-few-working-detectors-send-zeros.md) as the documented rule.
`empty_from_top_of_hour.py` showed it in 2 of 2 runs.

## Checked without a find

- **Against the code before the speed changes** (a649edff): 12 sites of 1 to 257 detectors, with all three targets, intervals of 30 to 900 s, and random faults in 16 days of readings.
  After each of 7 posts, the flags and `typical` were equal, and the forecasts within 10%. The suspect spans were equal too. 0.7.0 screens by other rules, so it was not compared.
- **Against a fresh copy,** with `blocks/load_and_check.py` of the earlier round: 150 random changes and faults at 777 to 1,237 detectors, with all three targets and intervals of 30 to 900 s. Nothing differed.
- **40,003 detectors** at an interval of 300 s: 24 such changes. In two rounds, only a road without a feed differed, because the script had not stopped the neighbor's worker. The third ended during `history_behind`, and proves nothing.
- **KJ27:** 249 probes of 1 to 12 scattered detectors at sites of 1,500 to 4,100, during kills, restarts, backfills, deletions and changes of detectors and links. Each moved its forecasts, and none returned, except to the `null` of WK8.
  In one more run, five probes failed only a threshold that was too near their level.
- **A replicated hub** of 1,000 to 5,000 detectors under 2 to 4 times its capacity, directly and through HAProxy, with its trainer killed or paused. No step went backward at a replica, no tag was over 3 steps old,
  every confirmed post was stored, and no election occurred without a fault. It recovered within 6 s of each flood's end.
- **40,000 detectors on 2 cores** under 5 times their capacity: posts of 80,000 readings took 5 to 5.5 s, and were served 3 to 4 s later. A killed worker's successor needed 18 s for its first step.

## Promises checked

Held: B13 and B14 (by the tags), S6, S7, S20, R2, F60. Broken: R18 (QO1), B1 (QO2).

## Leads

- **A flooded replicated hub that also gets posts loses its steps.** With 5,000 detectors, one core and 2,000 TLS clients per replica, 2% of requests for the whole site, and 4 small posts a second at all replicas,
  its neighbor omitted it 35 to 70% of the time, and posts took up to 6 s. That showed in 4 of 4 runs, and hardly without the posts. A simpler script with plain HTTP and posts at one replica did not show it, and the cause is unknown.
- In one of those floods, HAProxy closed its streams, and a request through it took 6 s. Its health checks probably waited for their handshakes.
- Three replicas of 500 detectors on 5 Mbit/s with a queue of 400 ms lost their lease without a fault, about 35 s after their start, in 3 of 4 runs of a865c073. One run showed a burst of 1.5 MB then. Paced links may have ended that.
- By the code, one detector's 400 days in one post rewrite a hub's whole store. Memory and disk space were not measured.
- Not tried: a container's CPU or memory limit, which needs a new control group; distant replicas, for lack of `netem`; KJ26; and the run of the national load that never ended.

## What was read

At a865c073: the files of `compiler/`, `http/`, `server/`, `system/` and `replica/` that the work on speed and overload added, `server/connection.py`, and about half of the changes of `model/` and `history/`.
Of the screening, only `pass_cache.py` was read. The last commit that was run is 97990a18, of which only `replica/paced_writer.py` and the fixes of QO1 and QO2 were read.
