# What the reviews left open

The reviews and [the national fault check](../national-faults.md) were read for items without a row in docs/known-issues.md. `tests/test_known_issues.py` now compares the rows with the notes and the expected failures.

| Item | Source | Result |
|---|---|---|
| A clock that is behind gives a time a second pool | pools-review.md | Fixed, as [PV3](bug-pv3-slow-clock-gives-second-pool.md) |
| One gap empties the pool of a site without flows | pools-review.md | Listed, as [PV5](bug-pv5-gap-empties-pool-without-flows.md) |
| An embedding has a part of a post | step-review.md | Fixed, as [FC36](bug-fc36-forecast-of-part-of-a-post.md) |
| Programs of block shapes are never dropped; two races with an installation | compiler-review.md | Fixed |
| A probe of 10 s | burst-review.md | Not reproduced, so it has no test |
| A correction gives a time a second value; a silent rollback without neighbors | ../pool-ledger.md | Limits in docs/privacy.md |
| `null` blocks while every voter loads its history, as after a power loss | ../national-faults.md | A limit in docs/replicas.md |
| 16 directions of edges did not train in 20 s, during a change of detectors | ../national-faults.md | A missed target in docs/verification.md. Its cause is still not examined. |
| Slow paths: a DATEX II poll of 70 MB, corrections of many old chunks, the main server's first requests, enrollment at 4,000 sites | feeds-, history-, servers- and membership-review.md | They give right answers, so they are not listed. |
| A new site's first hour is worse than repeating its reading; two holidays at its start flag its commuter roads | daily-levels-review.md | Both carry a flag, so they are not listed. |
