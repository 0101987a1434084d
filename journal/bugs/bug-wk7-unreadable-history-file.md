# WK7: An unreadable page of a history file keeps the site down

State: fixed

Found by the independent tester `blocks`, a model. Every worker ended with SIGBUS.

**Cause.** The checksums were verified through a mapping.

**Fix.** They are verified with `preadv`, and an error makes the file invalid. A page that fails while it is mapped still ends one worker, whose successor builds the block. `site doctor` does not read these files, since the site repairs them.

**Cost.** One copy of each file's content at a start.

**Test.** tests/worker/test_history_blocks.py: `test_restart_rebuilds_a_block_whose_file_has_an_unreadable_page`. The script is `blocks/unreadable_history_file_stops_site.py`.
