# PS7: A paged `{{since}}` source never recovers from a long outage

State: fixed

Found by the independent tester `sources`, a model. After 18 hours, 0 of 53,950 readings were stored. Each poll discarded 500 pages.

**Cause.** A poll was all or nothing, and only a stored poll moved `{{since}}`.

**Fix.** After such a failure, or at a start with a large backlog, the source polls the present and saves the rest as a gap. It fetches gaps in pieces between live polls, and with `{{now}}` in windows whose completion is saved.

**Cost.** Each window repeats `--overlap`. Without `{{now}}`, a restart requests the gap again.

**Test.** tests/sources/test_catch_up.py: `test_backlog_beyond_the_limits_is_stored_after_the_live_readings`.
