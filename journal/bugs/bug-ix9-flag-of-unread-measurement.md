# IX9: The flag of an unread measurement rejects every row

State: fixed

**Found by** the independent tester `ingest-changes`, a model. With `--quality-column status`, `class_valid=0` rejected
all rows.

**Cause.** Since the fix of IN7, flags that the option does not name apply too.

**Fix.** They do not if their name is that of an unread measurement, such as class, length or headway.

**Tests.** `tests/ingest/test_ordinary_tables.py` (`test_flag_of_an_unread_measurement_*`).
