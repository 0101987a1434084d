# IX3: Numbered detectors in a column `id` are refused

State: documented refusal (docs/readings.md, "Source description")

**Found by** the independent tester `ingest-changes`, a model. A post of `{id, timestamp, flow, trucks}` got 400
whenever the truck counts resembled detector ids.

**Cause.** The fix of IN16 took any unread column of such numbers for the true detector column.

**Fix.** A column that is named after a measurement is no candidate.

**Open.** Such a column with an unknown name, and consecutive ids with four or more different times, still need
`detector_column`. No fix is possible, because two identical inputs need different results. The ids 1 to 4 at four
times are four detectors' late rows, or one detector's numbered rows. `id` = 1, 2, 3, 4 beside `x` = 4, 3, 2, 1 has the
detector in either column (IN16). A wrong choice stores readings under the wrong detector, and a refusal loses nothing.

**Tests.** `tests/ingest/test_ordinary_tables.py` (`test_numbered_detectors_*`, with the expected failures).
