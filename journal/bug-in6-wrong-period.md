# IN6: Rows are stored for another period than the input shows

State: fixed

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

**Measured** on random inputs with 60 intervals per period and no misaligned rows, as inputs with a wrong value:

| Input | Missing rows | Inputs | 0.5.0 | Now |
|---|---|---|---|---|
| Two periods | 0% | 249 | 83 | 0 |
| Two periods | 10% | 249 | 75 | 1 |
| Two periods | 40% | 258 | 173 | 9 |
| Coarser | 40% | 237 | 54 | 0 |
| Finer | 40% | 246 | 2 | 0 |

**Cost.** An input with gaps is sorted twice. Extra rows exactly in the middle of two consecutive intervals now count as
parts: with 5% of misaligned rows, 8 of 352 otherwise whole inputs got a wrong sum, and none in 0.5.0. A feed that sends
single parts labelled `veh/min` needs `--source-interval`.

**Tests.** `tests/ingest/test_periods.py` and `tests/ingest/test_round_trip.py`.
