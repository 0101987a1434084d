# IX13: A range across the autumn clock change misplaces a file

State: fixed

**Found by** the independent tester `ingest-changes`, a model. Of 25 hourly ranges on that day, 7 were stored with
a wrong value and 7 were absent, with no rejection. Release 0.5.0 has the bug too.

**Cause.** `02:00-02:00` does not end after its start, which proved that such suffixes are UTC offsets.

**Fix.** A cell whose two times share an hour up to 03 proves nothing, since clocks may have gone back.

**Cost.** An input that has only times such as `03:15-03:00`, without seconds or a `T`, needs `--time-suffix`, as one
with only earlier times already did.

**Test.** `test_range_across_the_autumn_change_proves_no_utc_offset` in `tests/ingest/test_end_times.py`.
