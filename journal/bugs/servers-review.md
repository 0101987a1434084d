# Review of several server processes and the publication by blocks

## Found and fixed
Each has a test that failed before its fix.

| Fault | How it showed | Fix |
|---|---|---|
| Large downloads were truncated | At 20,000 detectors, of two DATEX II downloads of 34 MB, 1.5 s apart, the first ended after 12 MB. One of 68 MB, with speeds, ended at the next JSON request for the whole site. | Successive bodies share the entries of unchanged blocks, but each counted in full against 64 MiB. A shared entry now counts once, and the largest body is exempt. The server's memory in that run is unchanged: 205 MB. |
| An extra server read the HTTPS files itself | With a new certificate and the old key on disk, it failed at every start, so the site stayed with one process. By the code, a single failed load also left it with the old certificate for good. | The main server sends the content of its last valid files with the other settings. That also removed a thread. |
| An extra server's 503 named no cause, or an old one | It used the main server's answer to its previous question, of any age. A stream gets only one such event. | The request waits up to 0.25 s for a current answer, which is kept for 1 s. |
| Routes were forwarded to the main server | They got 503 while that was paused, and nothing checked their inputs' expiry after the detour. | Every process answers them. |

## Responses that are computed on a thread
`/v1/routes` and `/metrics/forecasts` had the tags of the moment when their computation began. So they could be written after their inputs or the lease had expired, or after a
later step had been served. An extra server also forwarded `/metrics/forecasts`, which added a detour without a check. For a while, P3 and P4 had an exception for both. It is gone.

Now the thread encodes only the values. The job's result is a function, which the connection calls in the callback that writes the response. It gets the valid forecast, and adds its tags
if the content is the same. Otherwise the request is repeated, and the fifth failure is a 503. Every process answers both paths. The eight tests `test_background_response_*` failed before.

| Option | Result |
|---|---|
| Check at the end of the task | By the code, two iterations of the loop pass between that and the write, and they can serve a later step. The tests change the forecast in that interval. |
| Repeat the whole computation | At 20,000 detectors the gauges take 350 to 430 ms of CPU time, and some blocks change every 500 ms, so many attempts would fail. |
| Repeat only the changed blocks and their routes (chosen) | 20 ms for three blocks. A process that has been scraped keeps about 13 MB of samples. Detectors are now in the order of their blocks. |

The synthetic site of `benchmarks/busy_site` had 20,000 detectors, no routes, three servers, and a change of every block before each sixth scrape. On a busy machine, 60 of 60 scrapes got 200,
in a median of 0.14 s and at most 0.95 s, and no step went backward.

A large `/v1/forecast` is as in 0.6.0, by the code of both. That release gave the whole body to the transport after the check, and the kernel took it as the client read. Now the head is written
after the check, and the chunks come from the rows and tags of that moment. In both, the last byte leaves when the client has read the others.

## A new server's first requests
`benchmarks.busy_site clients` with 20,000 detectors gave a p99 of 136 ms for small requests, at a median of 0.3 ms. A process built its detector table (36 ms of CPU time), its layout (7 ms) and
each block's first entries (58 ms in all) within its first requests, and the clients that it had already accepted waited for that. A full garbage collection takes 4 ms, so that was a wrong guess.

An extra server now does that work before it accepts a connection. With `--servers 2`, 3,000 clients, two client processes and 5,000 requests a second for 6 s, on a busy machine:

| | Small requests: p99, maximum | Whole site: p99, maximum |
|---|---|---|
| Before, two runs | 13 and 20 ms, 83 and 92 ms, all in the first 0.25 s | 33 and 23 ms, 139 and 169 ms |
| After, three runs | 1.5 to 2.1 ms, 8 to 9 ms | 17 to 21 ms, 26 to 28 ms |

The main server starts without a forecast, so it still pays once, at its first requests. A new origin costs each process about 30 ms, and none of these runs had one.

## Tried without a finding
- A site of 500 detectors in several blocks, with three replicas of three servers each, under posts, kills of extra servers, a paused trainer, a revocation during that
  pause, and a killed neighbor. In 6,527 responses, no step went backward, no input was over 3 steps old, and responses with one `ETag` had the same values and flags in every
  process. The revoked token got nothing after its command, and a limit of 839 requests admitted 837. All 497 acknowledged values were stored. The Python client and
  HAProxy had no failure.
- A directory of 0.6.0; another release installed under a running site whose extra servers were then killed; a changed port; two sites on one port; the monitoring token;
  1,080 pipelined requests of mixed kinds.
- 900 clients on a limit of 700 descriptors per process: 491 were kept and all still worked, 262 got one response, and 147 were reset within 3 ms.
- `SPLITCAST_SERVERS=3` with about 150 end-to-end tests. Ten of them take a site's only child for its worker, and fail for that reason alone.

## Streams
The plan was an index of streams by block. It cannot help the measured case, a new origin, in which every block changes and every stream gets an event.
For a change of three blocks, a visit without an event costs about 4 µs, which is estimated from the CPU time between origins. The index would save 20 ms of a pass of 60 ms
over 5,000 streams, for ten set entries per stream. It was not built.

Three changes together cut an event's CPU time by about 18%: writing to the socket without the transport, reordering only the streams that have a rate limit, and looking up a
subset's entries in one call. They were not measured singly. With 5,000 streams on one process of a hub, side by side on a machine with three runnable processes per core,
the medians of 8 events were 51 and 59 µs before, and 41 and 48 µs after.

Before those changes, the interpreter had 59% of the CPU time, the kernel 19% and OpenSSL 10%. The lookups of ten entries, which miss the CPU's caches, were the largest part of the
interpreter's. Entries in a list by row would be the next thing to try.
