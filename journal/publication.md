# A publication that costs what has changed

## Problem
The worker wrote both forecasts whole in every step, and a changed value made the server decode and format the whole site. At 20,000 detectors that is 3 MB
twice a second, also to each follower and into each replica's log. A site with 100 posts a minute changes in nearly every step.

CPU microseconds at 20,000 detectors with six arrays, 150 neighbors and a third of the detectors flagged. The server's time includes the first request after the
publication. `python -m benchmarks.busy_site.publication_cost` gives the new figures; the old ones are the same loop on 0.6.0's classes. The machine was busy, and
repeated runs differed by up to a factor of 1.5.

| Change; request | Worker, before | Now | Server, before | Now |
|---|---|---|---|---|
| Only the steps; 3 detectors | 1,495 | 25 | 1,545 | 63 |
| Only the steps; whole site | 1,816 | 19 | 7,360 | 31 |
| One block; 3 detectors of it | 6,001 | 1,426 | 19,876 | 611 |
| One block; whole site | 4,106 | 1,067 | 24,449 | 1,269 |
| Every block; 3 detectors | as above | 11,300 | as above | 1,001 |
| Every block; whole site | as above | 11,915 | as above | 24,663, in slices of 0.5 ms |

With one changed block, 3 detectors cost the server 410, 381, 652 and 852 µs at 200, 2,000, 20,000 and 40,000 detectors. What still grows is the list of
references, of 24 bytes a block. **Encoding every block costs the worker twice as much as before,** because it gathers scattered rows. That happens about once a minute.

## Design
- **The content is a tuple of byte strings,** one per block, and an unchanged one is the same object. Every later stage compares by identity or by checksum: shared memory,
  the worker's channel, the replicas' links and the response layouts.
- **The encoder finds the changed blocks itself,** by comparing the arrays. Taking a list of dirty blocks from the model would save about 1 ms a change at the hub. But a
  list that missed a block would serve old values under new tags, and no test of the model would notice.
- **Parts live in two halves of a heap.** Two slots for each part would have cost a page table for each, and an allocator would have had to survive a killed writer.
- **A block is formatted when a request needs it.** Formatting every changed block at once stalls the loop for 25 ms at each new origin. A request that needs more than
  16 stale blocks waits for a task that works in slices.
- **A large response is written in chunks of 32 KiB** from rows that its readers share. A whole hub as CSV has 40 MB, because each row repeats 150 tags. It exceeded the
  memory limit of all transfers, so the connection was aborted.
- **The ETag stays that of the whole site,** so that the cached head of a response serves every subset. A stream compares only the digests of its own blocks. Otherwise
  each of a hub's posts would send an event to all of its streams.

## Mistakes
- The first version walked all 20,000 detectors' flags for each whole-site response after any change, and looked each entry up by its key: 7.9 ms on the loop, twice a second.
  Keeping the flags' text, and joining the entries in their stored order, left 1.3 ms.
- A cached head assumed that an unchanged content meant an unchanged layout. But the layout is shared, and another client may have moved it to the fallback and left it
  there. That was found by reading, before it ran; `test_subset_has_the_joint_values_again_after_another_client_got_the_fallback` covers it.
- The first version dropped the cache of whole-site responses, and sent every request through a list of rows. A small site as CSV then cost 31 µs instead of 4. The cache is back.
  **A subset with `horizons` or `include` still costs 11 µs instead of 6,** for finding its blocks. Named tokens now use the cached heads instead of that path.

## Streams
An event of 10 detectors at the hub cost 59-61 µs of CPU time, and the timer that looked for changes ran every 100 ms. The timer now runs every 5 ms from 256 streams on.
A stream keeps its flags' text and uses the layout's own key objects. That took the Python part from 25 to 17-20 µs, and the whole to 52-54. At a small site it is 32-36 µs,
which is 160 to 180 ms for 5,000 streams a core. These were measured on a busy machine, so the target of 200 ms is open, and at the hub it is unlikely.

Every change still visits every stream, to compare its blocks' digests. With the events themselves, 5,000 streams keep a hub's server 27% busy. An index of the
streams by block would remove the visits, and was not built.
