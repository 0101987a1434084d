# DR16: A restore's deletion is too long to run, and its files are not flushed

State: fixed

Found by the independent tester `recovery`, a model. One command had 150 KB of ids (`recovery/printed_deletion_too_long.py`), and a power loss emptied
`different.csv` (`recovery/differences_lost_in_power_loss.py`).

**Cause.** All ids of a span were one argument, and nothing synced the files.

**Fix.** A command has at most 16 KB of ids, and the files and their directory are synced.

**Cost.** None.

**Test.** tests/cli/test_restore_report.py: `test_deletions_fit_a_command_line_and_are_synced`.
