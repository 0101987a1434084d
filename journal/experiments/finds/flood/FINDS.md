# Finds in the handling of overload (da889094)

The tester is a model. The scripts ran on three cores of a busy machine, and paths of code are relative to `src/splitcast/`.
All six finds are fixed. Each has a note in [`journal/bugs/`](../../../bugs/) with its fix, cost and test. Only QN3 is older than these changes.

## QN1. A post that was abandoned in the request queue overwrites its correction

- **Class:** Lost confirmed data. Rank 1.
- **Promises:** docs/api.md: a request whose client closes "is either dropped, or takes effect before that client's next one".
- **Trigger:** 3,000 HTTPS connections flood `/healthz`. A feed posts on a new connection, times out after 0.15 s, closes with a `close_notify`, and sends a correction.
- **Expected:** The export has the corrections.
- **Got:** 21 and 23 of 40 were replaced. With 8,000 connections none was, probably because the posts then waited for over 1 s.
- **Control:** Without the `close_notify`, none is lost.
- **Cause:** `server/connection.py` recorded no wait for queued input, and the kernel's time of the last input was that of the `close_notify`.
- **Repeated:** 2 of 2
- **Script:** `queued_post_overwrites_correction.py`

## QN2. An idle site with one voter delays the request after a large response

- **Class:** Slow requests. Rank 3.
- **Promises:** None by id. Light use must not get slower.
- **Trigger:** Plain use. A site has one voter and a serving-only replica. One client asks for 365 KB every 1.2 s, and then for one detector.
- **Expected:** Under 1 ms for the second request.
- **Got:** 60 to 100 ms each time. At a period of 0.4 s, it took about 10 ms.
- **Control:** With three voters, only the first request is slow.
- **Cause:** `replica/uplink_monitor.py` restored the initial window after each burst, and no probe could enlarge it.
- **Repeated:** 15 of 15 requests in one run
- **Script:** `only_voter_delays_light_use.py`

## QN3. After a short pause, a post that was abandoned with a `close_notify` overwrites its correction

- **Class:** Lost confirmed data. Rank 1.
- **Promises:** As for QN1.
- **Trigger:** An ordinary fault. An HTTPS site with one server is paused for 0.6 s, in which a feed posts, times out, closes and sends a correction.
- **Expected:** The export has the corrections.
- **Got:** 7 of 20 were replaced, and 6 of 20 at a649edff.
- **Control:** Without the `close_notify`, none is lost.
- **Cause:** `has_client_timed_out` measures from the last input to the FIN, and both posts got the same arrival time within a tick.
- **Repeated:** 2 of 2
- **Script:** `paused_post_overwrites_correction.py`

## QN4. A full `/dev/shm` makes every busy server log an exception at each tick

- **Class:** Degraded service. Rank 3.
- **Promises:** None by id. A site must work with a full `/dev/shm`.
- **Trigger:** The CPU table's 102nd row crosses a page boundary while no page is free. The script holds the locks of the first 101 rows in place of other servers.
- **Expected:** No error.
- **Got:** 17 tracebacks in 15 s. The site served, with one server.
- **Control:** With room in `/dev/shm`, there is no error, and a second server starts.
- **Cause:** `http/cpu_table.py` reshaped a file that ended within a row.
- **Repeated:** One run, and the unit test
- **Script:** `unusable_shared_memory.py` (it needs root)

## QN5. On a saturated uplink, a replica's newer streams get no event

- **Class:** Outdated forecasts. Rank 2.
- **Promises:** A21.
- **Trigger:** 1,500 streams at one of three replicas, two posts a second, and 20 Mbit/s.
- **Expected:** Every stream gets some of the forecasts.
- **Got:** 483 and 351 streams got none in 30 s, while the first got over 30.
- **Control:** Without the limit, every hundredth stream gets 50, and none goes without.
- **Cause:** Each pass of `server/forecast_stream.py` began with the oldest stream, and skipped the rest once the send window was full.
- **Repeated:** 2 of 2
- **Script:** `streams_starve_on_full_uplink.py` (it needs root)

## QN6. During a flood, HTTPS clients without keep-alive time out

- **Class:** Failed requests. Rank 2.
- **Promises:** None by id. It is a regression against a649edff.
- **Trigger:** A flood from 3,000 connections at a server with half a core, and 200 clients that connect for each request.
- **Expected:** As at a649edff: 103 requests/s, of which 22% take over 2 s.
- **Got:** 41 requests/s, of which 84% took over 2 s. Twenty such clients were faster than before.
- **Control:** a649edff. The script's own control was not run.
- **Cause:** `http/handshake_policy.py` started one handshake per iteration, however many connections had ended.
- **Repeated:** One run of each version, and the unit test
- **Script:** `clients_without_keep_alive.py`

## Checked without a find

- `load_and_check.py` floods a site from 5,000 or 6,000 connections, revokes three tokens, pauses the main servers and stops a worker. It ran once with plain HTTP, and once with HTTPS and three replicas.
  About 32,000 pipelined answers had no revoked token, wrong order or step that went back (C14, R8, V5). All 5,544 half-closed requests were answered. The worker was replaced after 3.1 and 4.8 s.
  Afterward the main server had 0 and 7 more descriptors, and answered in 0.5 ms.
- A site starts, serves, takes a post and adds a server with `/dev/shm` full, read-only or missing.
- The ten scripts of HS1, HS2, HS4 and OV1 to OV4 pass.

## The tests that these changes replaced

| Test | Finding |
|---|---|
| test_iteration_limit.py | Its replacement allows 68 answers in an iteration instead of 2,200, and covers HTTPS and the end of a hold. Its clients do not send again within that iteration. |
| `test_served_and_closed_connections_are_replaced_at_once` | It had no replacement, and its behavior was lost (QN6). It has one now. |
| `test_request_is_answered_between_queued_handshakes` | It has the same limit, but a fixed batch size. test_handshake_policy.py checks the sizes. |
| `test_any_client_can_be_first_and_the_oldest_is_favored` | It has the same tolerance around the new share. |
| verification/harness | No limit, workload or seed has changed. The capture discards only packets from before any site's start. Each site now has its own session, so sites that share one are no longer checked there. |
| tests/server, benchmarks/national_faults | No existing test has changed. |

## Leads without a test

- A `GET` whose client half-closes over 0.1 s after sending it gets no answer if it is still queued, since that looks like a timeout.
- If a `GET` and a post are pipelined during a pause, the response restarts the post's wait. Its timeout then goes unnoticed until the client's reset arrives.
- If an extra server ends in an orderly way while it has shortened the backlog, the backlog stays at 64 until another server starts.
- An exception while queued input is answered leaves that connection open without a response. Outside the queue, the transport closes it.
- Jitter of over 50 ms on the way to every voter counts as a saturated uplink, so a fourth concurrent download gets 503.
- No run checked directly that the pauses between polls were active, or used distant replicas.

The last commit that was read is eb50d9a7, for `http/`, `server/`, `replica/`, `system/`, `site/` and `ipc/channel.py`. The changes of `verification/upgrade*.py` were not judged.
