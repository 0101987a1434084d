# IN3: `24:00` shifts a whole file by one period

State: fixed

**Found by** the independent tester `feeds`, a model. The range `23:45 - 24:00` moved 96 rows 15 minutes early. The
hours 1 to 24 in a single column were stored an hour late.

**Cause.** A pattern on the joined text proved end times, and only beside a date column.

**Fix.** The time parser records the times of day that it has parsed. The hour 24 proves end times in any layout, unless
ranges or an end column state both ends.

**Cost.** A single column with both 0:00 and 24:00 needs `--time-position`, as two columns did.

**Tests.** `tests/ingest/test_end_times.py`.
