# Finds in the fixes of stores, posts and replicas

The tester `links`, a model, read and ran the changes from a865c073 on. The times were measured on six cores of a busy machine.
Paths of code are relative to `src/splitcast/`. A hub has 20,000 detectors and 25 hours of readings. Each script passed with `--control`.

## QS4 (rank 1). A confirmed correction loses to the post that it corrects

- **Class:** Lost confirmed data. **Promises:** A24, A27.
- **Trigger:** The worker of a site of 50 detectors is paused for 0.7 s. A client gives up a post, closes its connection and sends a correction. Another feed then posts other detectors.
- **Expected:** The correction stays. **Got:** It gets 200, and the earlier values stay.
- **Control:** Without the other feed, 0 of 20 were lost.
- **Cause:** `PostWriter._select_stamp` (`storage/readings/post_writer.py`) put the correction just below the other feed's post, which had committed before the first post.
- **Repeated:** 18 of 20 corrections, and 15 of 20 on 0.7.0. Fixed in 18eb71fb: 0 of 20.
- **Script:** `correction_below_earlier_post.py`

## QS1 (rank 1). One detector's long history stops a hub's live feed

- **Class:** Outage, and a regression of 443ef351. **Promises:** B1, A25.
- **Trigger:** Plain use. A post has one detector's 228 days (6.9 MB), in which the hub has no other readings.
- **Expected:** 200 in 14 s, as on a865c073. **Got:** 503 after 60 s. Every live post then got 503, for the 25 to 60 s until the run ended.
- **Control:** 10 days.
- **Cause:** The post was split into one operation per chunk, even an empty one. A job that expires while it runs blocks both queues of posts.
- **Repeated:** 2 of 2. Fixed in f799a390: 200 in 10 s.
- **Script:** `long_post_stops_feed.py`

## QS2 (rank 1). A small site needs over 10 s for 28 rows of 28 days

- **Class:** Failed request, and a regression of 443ef351. **Promises:** A33, A41.
- **Trigger:** Plain use, at 50 detectors.
- **Expected:** 200 in 1.2 s, as on a865c073. **Got:** The Python client raises `UnavailableError` after 10 s.
- **Control:** 16 days took 0.7 s.
- **Cause:** Each day became one operation, and `WorkerBackend.apply_operation` waits for the screening after each.
- **Repeated:** 3 of 3. Fixed in f799a390: 1.1 s.
- **Script:** `few_rows_of_many_days.py`

## QS6 (rank 2). Queued bulk posts stop a hub's live feed

- **Class:** Outage. **Promises:** B1, A25.
- **Trigger:** Plain use. Twenty posts correct one detector's day each, one every 2 s.
- **Expected:** Live posts proceed between their chunks. **Got:** Five live posts got 503 within 35 s.
- **Control:** Three posts.
- **Cause:** The deadline of f799a390 counted from the start in the worker, so a post that had waited still expired while it ran.
- **Repeated:** 3 of 3. Its fix was read before it was committed, and not run.
- **Script:** `waiting_post_stops_feed.py`

## QS3 (rank 3). The dry run of a bulk post times out

- **Class:** Failed request. **Promise:** A28.
- **Trigger:** Dry runs of one detector's day at a hub.
- **Expected:** 200, as for the real posts of the control. **Got:** 503 after 5 s.
- **Cause:** `post_readings` (`worker/endpoints/readings.py`) moved only real posts to the bulk queue.
- **Repeated:** 4 of 4 requests in 2 runs. Fixed in f799a390.
- **Script:** `dry_run_times_out.py`

## QS5 (rank 3). An only voter that is rolled back never serves

- **Class:** Outage with a reported remedy. **Promise:** docs/replicas.md said that a site continues if all voters are rolled back.
- **Trigger:** The only voter and a serving-only replica return to copies of their directories, without a reboot.
- **Got:** 503 and `replica_no_majority`, which asks for `replica recover`.
- **Control:** Two voters serve.
- **Cause:** That of [QA5](../../../bugs/bug-qa5-moved-sole-voter.md). The behavior stays.
- **Repeated:** 2 of 2, and once on 0.7.0.
- **Script:** `only_voter_rolled_back.py`

## Checked without a find

- **`load_and_check.py`:** 8 clients with timeouts, keys and corrections, while processes are killed and paused. With timeouts of 0.3 s or more, two runs at three replicas and one at a single site had 547 confirmed posts and 156 exports, and no wrong value.
- **Rollbacks of three voters,** after SIGTERM, after SIGKILL, and at a site that was converted with `replica add`: every replica reported `readings_unverified`, also after a failover.
  A dismissal at a follower held while another replica was down. Starts, restarts and additions reported nothing.
- **Annotations:** 20,000 random notes and ids with quotes and control characters were written and read back unchanged, also by `tomllib`. That called the functions directly.
- **Dry runs** of whole intervals and of parts had the counts of the real posts.

## Promises checked

Held: A26, K35 (for replicas). Broken: A24 and A27 (QS4), B1 and A25 (QS1, QS6), A33 and A41 (QS2), A28 (QS3).

## Leads

- With client timeouts of 0.05 s, `load_and_check.py` found one older value in one of two runs at three replicas, the one on 18eb71fb. The cause was not traced.
  A close within 0.1 s counts as a half-close, so it may be the documented limit for a post that is delayed at another replica. One such value at a single site on a865c073 was probably QS4.
- A site without replicas runs posts whose clients have left. With clients that have short timeouts and post past readings, under a tenth of the attempts were confirmed.
- By the code, a post over 1 MiB that is not split by its chunks has no deadline, and can still block the live feed if it expires while it runs.
- `deploy/haproxy.cfg` gives a small bulk post 6 s, and the Python client 10 s, although the site allows 60 s.
- Only read, and not run: paced links (`netem` is missing), restores beside undos and sources, the disk reserve for a replica's log, the splitting of pulls, the undo of a split post, HAProxy, and b935fcb1.

## What was read

The changes from a865c073 to 38a501b6 in `storage/`, `ingest/service.py`, `replica/`, `replication/`, `server/router.py`, `server/route_endpoints.py`, `worker/endpoints/readings.py`,
`worker/monitors/loss_monitor.py`, `settings/annotations.py` and `cli/losses.py`. Not read: `admin/replica_directory.py`, `cli/backup.py`, most of `cli/replicas.py`, and the changed tests.
