# PS28: The zeros that fill the rest of a table are stored

State: partly fixed

Found by the model that fixed QE6, by reading. An uploader writes a day's table with 0 for the minutes to come, and then stops. After a restart the site read the file again, and stored the zeros whose times had passed. A URL did that without a restart. 0.7.0 does the same.

**Cause.** The site judged each input alone, and as of the present.

**Fix.** A file is judged as of the later of its change and modification times, and a reply as of its `Last-Modified`. The source saves the last row of each table that has shown padding. In any version of such a table, the last zeros that had not ended when their table was written are omitted. That covers the interval in progress, and a table's last 3 minutes. [source-state.md](../source-state.md) has the other options.

**Still open.** If the source has seen no version of a table whose zeros reach over 3 minutes ahead, its zeros are stored. A feed whose clock is ahead sends the same bytes for an empty road, and dropping those was QE15. A stale reply without `Last-Modified` equals that of an empty road too, and so does a padded message.

**Failed attempts.** The second parse first reused the stream, which the CSV reader closed. `uptime/restart_revives_expired_readings.py` showed the `source_failed`. Applying the rule to a file whose zeros had waited for the clock dropped them, since its first row had become a past reading.

**Cost.** A padded table is parsed twice when it is first seen, and whenever it has a running count. If the writer's clock is behind that of its readings, a measured zero of a padded table waits for the next version, and is lost after the last.

**Test.** tests/sources/test_padding.py. tests/sources/test_open_source_bugs.py: `test_restart_does_not_store_the_zeros_that_filled_a_file`, and the expected failure `test_zeros_that_fill_the_last_minutes_of_a_file_are_not_stored`.
