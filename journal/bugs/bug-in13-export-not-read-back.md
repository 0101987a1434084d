# IN13: The site's own export is not read back exactly

State: fixed

**Found by** the independent tester `operations`, a model. An occupancy of 0.6 came back as 0.006, and a detector with
every other minute was rejected.

**Cause.** The export stated neither its unit nor its period, so the import inferred them. A sum of exactly 9999 was
also rejected as an error code.

**Fix.** The export first applies the import's own two inferences to its readings. Where one would go wrong, it adds the
column `period_s` or `occupancy_unit`. A value that equals an error code gets the suffix `e0`.

**Rejected.** Adding the columns to every export would change it for all programs that read it. Recognizing an export by
its header is wrong, since feeds use the same one.

**Cost.** An export reads the store up to four times.

**Tests.** `tests/ingest/test_round_trip.py` (`test_export_is_imported_exactly`) and
`tests/end_to_end/test_unstated_periods.py`.
