# IN6: Rows are stored for another period than the input shows

State: closed in 0.7.0: a post's period is stated, and a file has one (journal/stated-periods.md). The tests are in `tests/ingest/test_periods.py` and `tests/site/test_period_guard.py`.

**Found by** the independent tester `feeds`, a model. `veh/min` left every row pending. One extra row, a change of
period within a file or a coarser column of a wide table stored totals as single intervals. A duration of 240 s was
rounded to 300 s.

**Cause.** A rate's unit was taken for a period. Each detector had one period, its median gap. The rounding of inclusive
ranges applied to every period.

**Fix.** Each detector has a base period, the finest that series of its gaps show (`ingest/periods.py`). A span of
coarser gaps has its own period if the detector's other gaps give it a chance under 0.0001 (`ingest/coarse_spans.py`).
JSON follows the same rules. Only ranges and end columns are rounded.

**Failed attempt.** At first, any three short gaps in series proved a finer period. With 5% of misaligned rows, long
finer files then lost 35% to 44% of their intervals as `incomplete`. Such gaps must now be most of their kind.

**Measured** on random inputs of 15 hours per period in a 900 s region, as inputs with a wrong value, of 250 each:

| Input | Missing rows | 0.5.0 | Now |
|---|---|---|---|
| Two periods | 0% | 33 | 0 |
| Two periods | 10% | 26 | 4 |
| Two periods | 40% | 113 | 37 |
| Coarser | 40% | 85 | 61 |
| Finer | 40% | 9 | 3 |

A series that is too short or sparse for a span is coarser if its times are all multiples of a period that one of its
gaps equals, and it has three rows. The chance of that must be under 0.01 if no detector has a row in between, and otherwise under 0.000001. Of
200 inputs of 3 to 11 totals, a first version that required two such gaps cut the misread ones from 56 to 22, and from 181 to 89 if 40% of the rows are
missing. It rejected 7 of 3,484 rows of short, healthy inputs that lack 60% or more of their rows.

With one gap, none of 506 random inputs of 3 to 8 sparse totals is misread (81 with two, 462 in 0.5.0). Of 498 inputs of 3
to 8 random minutes, 5 are rejected (3 with two, none in 0.5.0).

**Remainder.** Two rows, or a few whose times are likely by chance, are still stored as whole intervals. No fix is
possible: corrections, or a feed that omits empty minutes, send the same bytes (IX8).

**Cost.** An input with gaps is sorted twice. Many evenly spaced extra rows count as parts (IX7). A very sparse detector
is slightly more often taken for a coarser one (IX8). A feed that sends single parts labelled `veh/min` needs
`--source-interval`.

**Tests.** `tests/ingest/test_round_trip.py` and `tests/ingest/test_periods.py`, with the expected failure
`test_two_totals_are_rejected`.
