# Finds in the fixes of serving (HS1 to HS12, OV1 to OV4)

They were found on 1ca6e682, on three cores of a busy machine. Paths of code are relative to `src/splitcast/`. The scripts need `BASE_PORT`.
The route of QD1 to QD4 has 7 km, and takes 252 s in free flow.

## QD1. At an occupancy site, a route through a standstill gets its free-flow time (fixed by cb65263a)

- **Class:** wrong answer, rank 1. **Promises:** O4, O8, O9.
- **Trigger:** three adjacent detectors report no flow, no speed and 95 to 100% for 15 minutes.
- **Expected:** `closed`. **Got:** 251 s, and no probability of congestion for an alert.
- **Control:** a flow site with the same readings.
- **Cause:** `adjust_forecasts` removed the speed, and the only flag was `undecided`.
- **Repeated:** 3 of 3. **Script:** `route_misses_closure.py QD1`

## QD2. In a declared event, a standstill has a free-flow speed for its first minutes (open)

- **Class:** wrong answer, rank 2. 0.7.0 has it too. **Promises:** O4, O8, O9.
- **Trigger:** the standstill of QD1, at a flow site, inside an event.
- **Expected:** `closed`, as after 4 minutes without the event.
- **Got:** 99 km/h, a congestion probability of 0.001 and 252 s, with only the flag `planned`. At 20 vehicles a minute, that lasts for 8 to over 15 minutes. It should last longer on a quieter road.
- **Control:** no event.
- **Cause (read):** `shares[is_event] = EVENT_SHARE` in `history/screening/screener.py` slows the evidence of zeros, even at full occupancy. `adjust_forecasts` finds a standstill by occupancy only if that is the target.
- **Repeated:** 4 of 4. **Script:** `route_misses_closure.py QD2`

## QD3. A route is open if its closure covers only most of an interval (fixed by cb65263a)

- **Class:** wrong answer, rank 1. **Promises:** O4, O8.
- **Trigger:** at an hourly site, a closure is declared from now for two hours.
- **Expected:** `closed`. **Got:** 251 s at all horizons, although the detector has the flag `closed`.
- **Control:** an interval of 60 s.
- **Cause:** `find_closed_horizons` required a forecast of 0.
- **Repeated:** 2 of 2. **Script:** `route_misses_closure.py QD3`

## QD4. A route mistimes the closure of a detector without readings (partly fixed by cb65263a)

- **Class:** wrong answer, rank 2; what remains has rank 3. **Promises:** O4, O8.
- **Trigger:** a closure of a detector that has the flag `no_readings`.
- **Expected:** `closed` at the closure's horizons.
- **Got:** a closure that ended in 5 minutes closed all horizons. At a speed site, one that began in 5 minutes closed none. Since cb65263a, one that covers only part of an interval closes none, which a running hourly site and a test showed.
- **Control:** the detector has readings.
- **Cause:** its values are NaN, and so is its open share of a partly closed label.
- **Repeated:** 6 of 6. **Script:** `route_misses_closure.py QD4` has the first case.

## QD5. After a pause, a site sometimes accepts a revoked token (fixed by cb65263a)

- **Class:** access after a revocation, rank 2. **Promises:** docs/configuration.md, "refused from the moment of the edit".
- **Trigger:** site.toml is replaced while the site is stopped by SIGSTOP, and the CPUs are busy.
- **Expected:** 401. **Got:** 200 for up to 4 of 8 requests, after 16 of 18,600 pauses. All whose process was recorded were at the main server.
- **Control:** none of 7,084 revocations without a pause.
- **Cause:** a stopped process's SIGIO goes to the thread that resumes first, and the event loop could answer before that thread had run the handler.
- **Repeated:** in 5 of 7 runs. **Script:** `revoked_token_after_pause.py`. On cb65263a it passed twice, with 9,467 pauses in all.

## QD6. While a reload stalls, streams are silent and `/readyz` succeeds (fixed by cb65263a)

- **Class:** broken promise, rank 2, new in 8cc28514. **Promises:** A22.
- **Trigger:** site.toml changes, and reading it blocks.
- **Expected:** `unavailable`, heartbeats, and 503 from `/readyz`. **Got:** no byte for 37 s, and 200, while requests got 503.
- **Control:** the read does not block.
- **Cause:** `StreamHub._visit_streams` awaited the hold without a limit.
- **Repeated:** 2 of 2. **Script:** `stream_silent_during_reload.py`

## QD7. A small request in an uncached variant costs 3 to 4 times as much (open)

- **Class:** a missed goal of the fix, rank 3.
- **Trigger:** over 8 variants are in use at 20,000 detectors.
- **Expected:** at most twice the CPU time. **Got:** 263 µs instead of 60 for 3 detectors, and 582 instead of 133 for 30. A site without readings had 295 and 112.
- **Control:** the cache has room.
- **Cause:** the temporary layout.
- **Repeated:** 2 of 2. **Script:** `variants_cost.py`

## QD8. After a pause of under 0.2 s, a large abandoned post overwrites a correction (open)

- **Class:** confirmed data lost, rank 2; the rest of HS1. **Promises:** A27, A24.
- **Trigger:** one of two server processes pauses for 0.17 s. A client gives up a post of 0.6 or 1.5 MB after 0.12 s, and the other process confirms its correction.
- **Expected:** the correction stays. **Got:** it was overwritten in 7 and 8 of 20 rounds.
- **Control:** a small post. A pause of 0.35 s also passes.
- **Cause (read):** the post's last data and its FIN arrive after the pause, so `kernel_time` in `server/connection.py` is late, and the close looks like a half-close. `http/stall_detector.py` misses pauses under 0.2 s.
- **Repeated:** 3 of 3. **Script:** `large_abandoned_post.py`

## What held

- O11: DATEX II with flags is valid against the 3.5 XSD, as the public repository juherr/datex4j has it, for all three targets. promtool accepts the gauges.
- A19 to A21, A24, O2, O4, O5, O8, O12: the earlier tester's load checker ran twice for 100 s, once with three replicas, while servers, workers and neighbors were killed or paused 25 times.
  It was extended by random variants, selections of 511 to 700 detectors, DATEX II flags, and routes with closures or without speeds. 4,669 responses and 1,834 routes agreed with JSON, and 47 revocations held.
- At 40,000 detectors, 6 clients of the whole site in random variants and 8 streams of it ran for 40 s. Each response ended within 4 s, and the server peaked at 580 MB.
  Two of 39 DATEX II downloads were cut, although their clients read fast. A36 permits that, but it is no clear refusal.
- A27: with two server processes, 134 of 136 abandoned posts kept their order, also pipelined and over HTTPS. The other two are QD8.
- With 400 streams in 16 variants, two server processes stayed at 338 MB, of which 173 MB were private. So the 650 MB of an earlier run were probably the sum over about four processes.

## Leads

- The array `closed` exists only while some road is closed. So the first and the last closure change every block, and should give every stream an event (A21).
- A replica of another version gets or lacks that array.
- If reading site.toml fails, and does not stall, the hold ends with the previous tokens.
- The rows of finished downloads count toward the 64 MiB of A36, and can displace a running one.
- HAProxy gives a forecast 0.5 s, and a large one may wait 5 s for its turn. Requests that are already in its queue do not move to `unlimited_forecasts`.
- Not run: the dashboard, HAProxy, the alert rules, the floods of OV2 to OV4, and a stalled disk at a replica.

The last commit read is e571398c. The diffs of server/, http/, the dashboard and deploy/ were read, except for deploy/mappings, `server/worker_supervisor.py`, `server/extra_server_process.py` and 56a411f5.
The fixes' tests, and their changes in archive/, demo/ and `worker/monitors/feed_monitor.py`, were not read.
