# HS12: A revoked stream's `error` comes late, and the pages have small faults

State: fixed

Found by the independent tester `serving`, a model. The event came after 14.6 s. The tester `dashboard` found the faults of the pages.

**Cause.** A stream's token was verified only when an event or heartbeat was due.

**Fix.** Each pass over the streams verifies a token that has expired or may have changed. Names in the table of suspects keep a minimum width, its cells wrap, and a table that scrolls has a shadow. A site's label on the map has the color of its row, and the demo spells out the flags. A source's empty reply is no problem.

**Cost.** One comparison for each stream and pass.

**Test.** tests/server/test_many_clients.py: `test_error_event_waits_for_no_change_or_heartbeat`. serving/stream_error_waits_for_interval.py fails before and passes after. tests/server/test_dashboard_suspects.py: `test_suspects_fit_the_page_and_keep_their_names_readable`. The shadow, the label's color and the demo's words have no test.
