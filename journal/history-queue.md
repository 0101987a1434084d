# The history's follower and queue

## The problem

`HistoryLoader` had four locks and four version counters. Whichever thread noticed a change also screened it, and one thread did all other maintenance in series.
Independent testers showed nine bugs of that design (WK3 to WK6, WK8, WK12, WK14, WK21 and WK22 in `bugs/`). In each, a short change waited behind a long one, or a preparation changed what was in use.
The locks existed because pending changes carried values: an old pending value could replace a newer one, so every path had to order itself against the others.

## The design

- **A time divides each block's readings, and only moves forward.** The follower writes from it on, and the queue before it. They then need no common order.
- **The queue holds indexes of chunks, and reads their values from the store.** It takes an index before it reads the chunk, so a later write queues it again. Many posts cost one comparison and one screening.
- **Lanes take turns:** builds, near comparisons, near screenings, old comparisons, old screenings and saves. An endless backfill keeps one lane busy, and delays the others by one piece.
- **One loader lasts as long as the worker,** and follows the served, the current and the prepared history together. A file, a build and a derived block are all adopted by one function, which queues the chunks whose digests differ.
- **Annotations and links have their own thread.** In the queue, a reopening would wait for a piece of up to 3 s.

## Options that were rejected, without being built

| Option | Why not |
|---|---|
| A fifth lock, or priorities within the one maintenance pass | It keeps the ordering of values, and a request would still screen. |
| Screening all past changes in child processes | A child must read the whole window, since a chunk has all detectors. That is 6 GB at 40,000 detectors, for one corrected reading. |
| A copy of the block for every queued change | A copy of 28 days is up to 48 MB, and needs a save. A change within a day is screened in place in about 0.1 s. |
| Saving a block after each near change, so that a restart takes none back | A feed that is always late would save every block every minute. |

## Measurements

The sites had 5 cores of a machine whose load average was about 30, so the times are rough. Each is one run.

| Script | Before | After |
|---|---|---|
| A deletion during a backfill, 1,500 detectors | Over 75 s | 0.3 s |
| A reopening during an import, 3,000 | 25.5 s | 0.5 s |
| A follower's closure during a deletion, 800 | 7.7 s | 0.6 s |
| Live readings beside a correction, 3,000 | 23.3 s | 0.5 s |
| Failed posts during a past annotation, 3,000 | 50 of 80 | 0 of 70 |
| A new detector during a backfill, 36,000 | Over 46 s | 18 s, beside two other test loads |
| A restart during a backfill, 36,000 | 43.4 s | 14.0 s |

A further load posted one interval of all 36,000 detectors each minute, beside a backfill from three connections:

| Version | From the reply to `latest_reading`, s | Updates | Posts of the backfill per second |
|---|---|---|---|
| No backfill | 2.6 after a gap of the feed, 3.6 | 101 of 101 | |
| The queue | 7.5 after a gap of the feed, 10.7 | 100 of 100 | 7 |
| With a cheaper check of the posts' period | 15.6 after a gap of the feed | 100 of 100 | 16 |
| Also pausing posts and pieces for a new interval | 3.9, 4.5 | 151 of 151 | 15 |

Making the posts cheaper did not help the live readings: the clients sent more of them. Only the pause did.
**A whole interval of such a site still takes over 2 s,** also without a backfill, since one thread forecasts its 225 or more blocks.

## Mistakes

- The seeded test with threads failed once in about 50 runs. Reading found three races, and 90 runs after their fixes passed; which one it had hit is unknown.
  The follower read the rewrite version before the version, an adoption read the window before the digests, and a replaced block could be saved with current digests.
- `/v1/series` answered from a block whose change was still queued. It now waits for that block, or answers 503.
- The monitors' new pause used `time.sleep`, which fails under libfaketime, and so ended the worker in tests of clocks.
