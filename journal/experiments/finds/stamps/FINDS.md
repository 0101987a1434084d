# Finds in the second fixes of posts

The tester `stamps`, a model, read and ran the fixes of QS1 to QS6. The times were measured on six cores of a busy machine.
Paths of code are relative to `src/splitcast/`. A hub has 20,000 detectors and 25 hours of readings. The script of each find passed with `--control`.

## QX1 (rank 2). A post whose client closed at once replaces its correction at another replica

- **Class:** Lost confirmed data. **Promise:** A27.
- **Trigger:** One of three replicas has its worker paused. A client gives up a post there after 0.05 s, and sends a correction to another replica. Both have keys.
- **Expected:** The correction stays. **Got:** It gets 200, and the earlier post replaces it.
- **Control:** With a timeout of 0.3 s, 0 of 6 were lost.
- **Cause:** `has_client_timed_out` (`http/handshake_queue.py`) took a close within 0.1 s for a half-close, however long the post then waited.
  That fits the first lead of [`links`](../links/FINDS.md), which had the same timeout and pauses. That run itself was not traced.
- **Repeated:** 6 of 6 corrections in one run. Fixed in 35f05728: 0 of 6.
- **Script:** `early_close_at_replica.py`

## QX2 (rank 2). Queued posts of over 1 MiB stop a small site's live feed

- **Class:** Outage. **Promises:** B1, A25.
- **Trigger:** Plain use, at 50 detectors. Twelve clients each correct one detector's 34 days, in 1.2 MB.
- **Expected:** Live posts proceed. **Got:** After 60 s, they wait for 5 to 10 s, and one gets 503.
- **Control:** Two such posts.
- **Cause:** Only a post that was split by its chunks had a deadline. Another one expired while it ran, and blocked both queues.
- **Repeated:** 2 of 2. Fixed in 03b3d701: no slow live post.
- **Script:** `large_posts_stop_feed.py`

## QX3 (rank 2). Posts just below the size of a bulk post stop a hub's live feed

- **Class:** Outage. **Promises:** B1, A25.
- **Trigger:** Plain use. Twenty posts correct 6 hours of one detector each, one every second.
- **Expected:** Live posts proceed. **Got:** 5 live posts got 503 within 35 s, and so did 19 of the 20 corrections.
- **Control:** With 12 hours each, which makes them bulk posts, none of 34 live posts failed.
- **Cause:** Up to `MAX_LIVE_CHUNK_BYTES` (`storage/readings/posts.py`), a post is one operation in the live queue. Such posts take all 8 slots, and commit serially.
- **Repeated:** 2 of 2, and once on a865c073. It is open, as a part of QO2.
- **Script:** `medium_posts_stop_feed.py`

## QX4 (rank 3). A feed fills the other replicas' disks, and `site finalize` is refused

- **Class:** Failed remedy. **Promise:** The fix of QF6 says that a feed no longer takes the log's space.
- **Trigger:** The replica that gets the posts has room, and the two others have 5 MB.
- **Expected:** Posts are refused while the logs have room. **Got:** The disks fill up, and the command says that its replica cannot catch up.
- **Control:** With 5 MB at all three, posts are refused and the command succeeds.
- **Cause:** `ReadingStore.require_capacity` runs only at the replica that gets the post.
- **Repeated:** 2 of 2, once with a variant of QF6's script. It is open, as a part of QF6.
- **Script:** `feed_fills_followers.py`

## QX5 (rank 3). A bulk post that ends at its deadline overwrites readings without a report

- **Class:** Missing report. **Promise:** By docs/stored-readings.md, the site reports `readings_overwritten` with the id of the change.
- **Trigger:** That of QX2, on 03b3d701.
- **Expected:** The log line `readings overwritten`, with which the problem is set. **Got:** None for about 2,800 readings. `site changes` lists them.
- **Control:** Two posts, which end in time.
- **Cause:** `PostWriter.store_post` raises at the deadline, so `ReadingService.store_post` passes no result to its observer.
- **Repeated:** 2 of 5 runs. In the others, no post that got 503 had overwritten a reading.
- **Script:** `partial_post_unreported.py`

## Checked without a find

- **`load_and_check.py`:** Six feeds send posts of up to 1.2 MB with timeouts from 0.2 s, and then corrections, while processes are paused and killed. Each site or replica has two servers.
  Five runs of 100 s had 2,555 confirmed posts, and none of 4,121 exported corrections was wrong. One had a single site, and four had three replicas: two behind HAProxy, and one on a loopback of 30 Mbit/s without added delay.
  No post was refused because later ones were stored first.
- **`split_post_cases.py`:** At a hub with two servers, the undo and redo of a split post were exact. So were its repetition after the undo, its repetition after a killed worker and a correction, and the undo of both attempts.
- **Memory:** Recorded posts share the strings of their detector ids, as a direct call showed. The worker's resident size, which includes mapped files, rose by 360 MB in 130 posts of 20,000 rows. That was not analyzed.
- **Stamps:** By the code, the eighth queued post below an overtaken correction gets that correction's stamp. With twelve such posts, the correction stayed in 2 of 2 runs. The stamps were not inspected.
- **Restores:** The scripts of QR3 and QR7 pass. So does `two_revisions_after_restore.py`, in which the source has revised a reading twice.

## Promises checked

Held: A24, A26, D1, D2, D17, D18, U7. Broken: A27 (QX1), B1 and A25 (QX2, QX3).

## Leads

- A post without a key that needs over 55 s starts anew with each repetition, and may never complete.
- Since 35f05728, a replica refuses a half-closing client's post if its parsing takes over 0.1 s.
- Not run: paced links with a long round trip, snapshots on slow links, the splitting of pulls, split posts of parts, and split posts at a replicated hub.

## What was read

Up to 03b3d701: `storage/readings/post_writer.py`, `storage/readings/posts.py`, `ingest/service.py`, `server/router.py`, `http/job_queue.py`, `worker/endpoints/readings.py`, and the fixes of QR3, QR7 and QX1.
Not read: the end of `replica/paced_writer.py`, 835ed2ad, the replicas' loss reports, and most of the changed tests.
