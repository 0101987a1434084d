# PS28: A restart stores the zeros that filled the rest of a file

State: open

Found by the model that fixed QE6, by reading. An uploader writes a day's table with 0 for the minutes to come, and then stops. After a restart the site reads the file again, and stores the zeros whose times have passed. 0.7.0 does the same.

**Cause.** The site keeps no record of when it first read a file.

**Options.** Ignoring the rows after a file's modification time would lose real readings for good if the uploader's clock is behind.

**Test.** tests/sources/test_open_source_bugs.py: `test_restart_does_not_store_the_zeros_that_filled_a_file`, an expected failure.
