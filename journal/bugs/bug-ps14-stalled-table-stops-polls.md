# PS14: A table host that hangs stops the polls

State: fixed

Found by the independent tester `sources`, a model. 12 of 12 updates were lost.

**Cause.** The polling loop fetched the table.

**Fix.** A thread fetches it. A start uses the saved table, and without one waits for at most `--timeout`.

**Cost.** One thread during a fetch.

**Test.** tests/sources/test_waiting_inputs.py: `test_hanging_table_host_delays_no_poll`.
