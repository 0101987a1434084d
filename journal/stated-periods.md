# A post's period is stated, and a file has one

## Problem

Release 0.6.0 inferred a period per detector and span, from gaps, from likelihood ratios of the flows, and from the rows of earlier
posts. That took about 660 lines. It still stored wrong values (IN6, IN14, IY6, IX7) and rejected right ones (IR8), and each fix traded one
of these for another, because the two cases have the same bytes: extra rows equal a change of period, and six corrections equal six totals.

## Decision

- A posted row covers one interval unless a cell, the query or a source states its period. It is stored as sent or rejected, never summed.
- A post whose own timestamps contradict that is rejected for those detectors. This refuses and never converts, so a wrong verdict loses nothing.
- A file gets the one period of its spacing. Three equal shorter gaps in sequence, or a coarser series, refuse it.
- Flows and earlier posts decide nothing about what is stored.

## Feeds whose rows arrive one at a time

The first row at :00 must be stored when it is acknowledged, so the site can only notice later. Options for what it does then:

| Option | Why not, or why |
|---|---|
| Reject later rows (0.6.0) | What a post stores depends on earlier posts and on the replica. The first rows stay in the forecasts, again after each restart. |
| Derive a mask from the store alone | Rejected rows are not in the store, so a finer feed looks clean. The store does not record whether a period was stated, so a feed that samples every fifth minute could never be cleared. |
| A flag per stored value | A new store format, and it changes stored data without a command. |
| **An annotation** | annotations.toml is already durable, replicated, backed up, listed on the dashboard and removable by command. The history drops the covered readings on input, so screening needs no new rule, and a change of the spans is one rebuild of the history. |

Evidence for a finer feed is in the memory of the replica that got the posts: 8 of a detector's last 20 rows are off the grid. A load balancer
preserves that share. Evidence for a coarser feed is in the history, which has the posts to all replicas; counting a replica's own posts
rejected load-balanced feeds before (IX5).

A coarser spacing must have a chance under 2e-9 of coming from missing rows, whatever their share. That takes 15 gaps of 2 minutes, 9 of 5 or 6 of
15 in a region of minutes. The warning of 0.6.0 needed 3 equal gaps, which a feed that omits empty minutes shows once in 64 rows at worst.

A span ends at the first post that states a period, after the newest reading that was stored before it. Ending it at the post's first
row would release the old values that a partial resend leaves. A coarser span also ends when the store has five adjacent readings, since late rows
can fill the gaps. A finer one does not end by itself: of two replicas behind a round-robin balancer, one sees only aligned rows.

## Wrong guesses

- The first test for late rows looked at the stored readings around the posted row. Rows that filled the gaps oldest first then ended the span at
  the first of them, and the rest stayed masked. It now looks at the newest stored readings.
- Eight off-grid rows per post were first required to reject its aligned rows. The five minutes of one 5-minute interval were then stored as their first
  minute. It is two now; one bad row must not reject another.
- Every span was first left open. A backfill of old totals then silenced the live feed, and all its readings since. A backfill's span now ends at the next reading.
- That end was first rounded up to the hour, so that detectors shared an annotation, and it covered live readings (GP1). The id now has the hour, and the end is exact.
- One row was enough to judge the readings before it, although they may have had a stated period (GP2). A replica now waits for its second row after four
  regular gaps. A coarser feed shows those long before the verdict, so with one replica and single rows it is not noticed later.

## Cost

The guard first kept a list per detector, and searched each detector without a reading in the last interval on its own. It now has one array of 20 times per
detector, and one array operation drops the detectors whose last four gaps have no common factor. CPU milliseconds per minute of feed at 20,000 detectors, from
calls of `observe_post` on a busy machine, one run each:

| Feed | Lists | Arrays |
|---|---|---|
| Clean, in one post | 2 | 2 |
| Clean, in 100 posts | 20 to 24 | 27 to 33 |
| A third of the detectors send empty rows | 427 to 457 | 46 to 68 |
| Half of the rows are missing at random | 323 to 347 | 40 to 42 |
| Every clock is 30 s off | 330 to 726 | 46 to 142 |
| 30-second rows in 200 posts, under an open span | 5,812 to 6,228 | 72 to 81 |
| Memory | 0, or 9 MB after ten rows off the grid | 3.2 MB |

Opening spans is still slow, once: 5 s for 20,000 coarser detectors in one post, and 15 s for 100 posts that each rewrite annotations.toml. In a day of 3,000 detectors
that report 1% to 95% of their minutes at random, no span opened.

## Limits

Until the evidence is complete, forecasts use the wrong values. Rows that a finer feed sent before a restart that lost the incomplete evidence stay
in use. A file with one stray row in an interval stores the aligned row as the whole, and reports the other as `misaligned`.
