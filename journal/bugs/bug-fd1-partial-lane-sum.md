# FD1: a partial sum of lanes (fixed)

A document with lanes 1 and 2 looks complete, although the next one has lanes 3 and 4 of the same time. Its sum was stored as the reading. No rule that looks only at the
documents can tell it from a road with two lanes.

| Option | Verdict |
|---|---|
| Reject an input in which no detector has two lanes, and require the lanes of a source's last hour ([the review](feeds-review.md)) | Deleted. It stored the first partial sum, did nothing for posts and imports, refused real roads of one lane, and lost an hour of readings when a lane was removed. |
| Store each lane durably | Not built. It also needs the count, in order to know when a sum is complete. |
| Use `lanes` of the detector details | Rejected. It is optional and counts no vehicle classes, and an edit of a descriptive field would change which readings are stored. |
| `lane` and `--lane-column` require `lane_count` | Chosen. It is a number, an expression, or `all`, which states that each input is complete. The reader keeps no state between inputs. |

A false `all` still gives a partial sum, as a false unit gives a wrong value.

Two related faults went with it. A reading with more rows than `lane_count` was summed, so a row of totals doubled the flow. And the last record's count applied to
the whole input, so a later record with 2 made an earlier 2 of 4 lanes complete; the largest count now applies.

`tests/ingest/test_lane_counts.py` divides random lanes among documents, and requires each stored value to be the true sum.
