# IX6: A workbook's percentages under 1 are stored 100 times too high

State: documented refusal (docs/readings.md, "Source description")

**Found by** the independent tester `ingest-changes`, a model. Under `Occupancy (%)`, 0.6 was stored as the fraction
0.6, or the file was refused.

**Cause.** The fix of IN2 assumed percent formats in every workbook, and let the rule for unlabeled values override the
label.

**Fix.** In `.xlsx` and `.ods` files, the formats of the occupancy's cells decide (IY4).

**Open.** An `.xls` file whose percentages are nearly all at most 1 needs `--occupancy-unit`. Calamine returns no number
formats, so 0.6 and 60% are the same to the parser. Deciding by the flows stored wrong values (IY4), and was removed.
The exact fix is to read the formats with xlrd (`formatting_info=True`) in `ingest/workbook_styles.py`. It was not
attempted: a second `.xls` parser in every installation is too much for a refusal that names its option.

**Tests.** `tests/ingest/test_workbook_format.py` (`test_percent_*`, and the expected failure
`test_small_percentages_with_unknown_formats_need_no_option`).
