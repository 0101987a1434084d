# PS28: A restart stores the zeros that filled the rest of a file

State: partly fixed

Found by the model that fixed QE6, by reading. An uploader writes a day's table with 0 for the minutes to come, and then stops. After a restart the site reads the file again, and stores the zeros whose times have passed. 0.7.0 does the same.

**Cause.** The site keeps no record of when it first read a file.

**Fix.** A file that precedes the source's process is judged as of the later of its change and modification times, so its padding stays padding. [source-state.md](../source-state.md) has the other options.

**Still open.** A zero of the interval in progress, or of a document that ends within 3 minutes, is stored. No rule on that document can fix it: a feed whose clock is ahead sends the same bytes for an empty road, and dropping those was QE15.

**Cost.** After a restart, a file that had future rows with traffic is parsed twice. If the file system's clock was behind, measured zeros at the end of a file that is first read at a start can count as padding.

**Failed attempt.** The second parse first reused the stream, which the CSV reader closes. `uptime/restart_revives_expired_readings.py` showed the `source_failed`.

**Test.** tests/sources/test_open_source_bugs.py: `test_restart_does_not_store_the_zeros_that_filled_a_file`, and the expected failure `test_zeros_that_fill_the_last_minutes_of_a_file_are_not_stored`.
