# QN4: A full `/dev/shm` makes every busy server log an exception at each tick

State: fixed

Found by the independent tester `flood`, a model, with `flood/unusable_shared_memory.py`. It takes over 101 servers on the same CPUs. The site served, but its tick ended before the check of its extra servers. No release had the table.

**Cause.** The row that crosses a page boundary was written in part, so the file was no whole number of rows, and every reader raised `ValueError`.

**Fix.** Readers ignore an incomplete row.

**Cost.** None.

**Test.** tests/http/test_poll_control.py: `test_row_that_a_full_file_system_has_truncated_is_ignored`.
