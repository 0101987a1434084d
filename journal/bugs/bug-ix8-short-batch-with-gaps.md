# IX8: A short batch loses the rows of a detector with gaps

State: fixed

**Found by** the independent tester `ingest-changes`, a model. A detector with the first, third and fifth of six
intervals lost all three rows as `wrong_interval`. Release 0.5.0 stored them.

**Cause.** Since the fixes of IN6 and IN14, three rows on a usual grid proved a coarser period, as did six rows whose gaps
were multiples of the shortest.

**Fix.** Both rules are removed. Random inputs of one detector that lose a valid row, of 500 each:

| Intervals | Missing rows | 0.5.0 | Before | Now |
|---|---|---|---|---|
| 6 | 40% | 0 | 18 | 0 |
| 12 | 50% | 1 | 13 | 1 |
| 24 | 70% | 1 | 12 | 2 |
| 96 | 85% | 0 | 3 | 2 |

**Cost.** Three to five totals without a stated period are again stored as whole intervals (IN14), as are more short
coarse series with missing rows (IN6).

**Test.** `test_short_batch_keeps_the_rows_of_a_detector_with_gaps` in `tests/ingest/test_periods.py`.
