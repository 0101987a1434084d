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

## Limits

Until the evidence is complete, forecasts use the wrong values. Rows that a finer feed sent before a restart that lost the incomplete evidence stay
in use. A file with one stray row in an interval stores the aligned row as the whole, and reports the other as `misaligned`.
