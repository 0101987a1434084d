# IN14: Parts or totals as whole intervals, swallowed rows and other known misreads

State: closed in 0.7.0: a post's period is stated, and a file has one (journal/stated-periods.md). The tests are in `tests/ingest/test_periods.py` and `tests/site/test_period_guard.py`.

**Found by** earlier reviews (KD1-KD3, KD11-KD13, KD23), and reproduced by the independent tester `feeds`, a model. The
table lists the cases.

**Cause.** JSON had no period inference and no check for lanes. Quotes were paired by parity. The share of conflicts was
taken over all detectors.

**Fix.** See the table.

| Case | Now |
|---|---|
| KD1, KD2: parts or totals in one JSON body, or in under six rows | Summed or rejected as in CSV. Three to five totals are rejected if their times are unlikely to be multiples of their period by chance (IN6). |
| KD1, KD2: one row per request | `ingest/recent_rows.py` rejects the feed once four rows show parts. The rows before that stay stored, also after each restart. Totals are still stored as whole intervals. |
| KD3: rows between two quotes | A quote that is not closed properly, or that encloses whole rows, is a part of its cell. |
| KD11: two lanes of one detector | Refused if half of that detector's timestamps, and at least three, conflict. One repeated row is still a correction. |
| KD12: the hours 1 to 23 as ends | A whole day without a midnight needs `--time-position`. A shorter span shows nothing, and is read as starts. |
| KD13: 0.3% at 120 km/h | A percentage, since a fraction implies vehicles over 100 m long. Without flows there is no evidence. |
| KD23: evenly spaced corrections | Still rejected. The message names the option's value. |

**Failed attempts.** Inferring totals from earlier requests (IX5), or from three rows (IX8), rejected healthy feeds. Both
were undone.

**No fix is possible** for the rest, because two inputs with the same bytes need different results. Six corrections two
minutes apart equal six totals of two minutes, so one of the two must state its period, and rejecting loses nothing. A
first row at :00 equals a whole interval, and must be stored when it is acknowledged. A following row at :30 equals one
bad row, which must not change a confirmed reading; release 0.4.0 summed such rows and misread
(journal/inferring-less.md). Totals that arrive one at a time equal a feed that samples every fifth minute.

**Cost.** Evenly spaced corrections in JSON need `source_interval`, as do three or more at round times such as 8:00, 8:05
and 8:10.

**Tests.** `tests/ingest/test_periods.py`, which has the expected failures, `tests/ingest/test_end_times.py`,
`tests/ingest/test_evidence_scope.py` (`test_stray_quotes_*`) and `tests/ingest/test_occupancy_unit.py`.

`tests/ingest/test_documented_results.py` checks the kinds of input of the finder's script for their exact documented results. For single parts and
evenly spaced corrections, these are weaker than what that script expects, so it does not show that they are fixed.
