# DR17: Retention is late, and `site routes` is refused at a stopped replica

State: fixed

Found by the independent tester `uptime`, a model. After an import the store kept 24 days instead of 10 (`uptime/retention_counts_its_own_gap.py`),
and a site that restarted every 50 minutes kept all (`uptime/restarts_prevent_retention.py`). The tester `promises` found the refusal
(`promises/routes_refused_at_stopped_replica.py`).

**Cause.** The span that retention had emptied counted as the jump of a wrong clock. The first pass came an hour after a start. `site routes` asked
for current readings, which it does not need.

**Fix.** The store records up to where it has deleted, and gaps count only from there. The first pass comes after 6 minutes. `site routes` reads the
committed documents.

The first script then still failed in 2 of 6 runs. The pause after a pass was twice its elapsed time, so a jump of the clock or a stall within a pass suspended the monitors and retention for 10 s.
It now follows the pass's CPU time (tests/worker/test_maintenance.py: `test_pass_that_has_waited_does_not_postpone_the_next`).

**Cost.** None.

**Test.** tests/storage/readings/test_retention.py: `test_span_that_retention_has_emptied_is_no_gap`. tests/worker/test_maintenance.py:
`test_first_retention_is_due_within_ten_minutes`. tests/end_to_end/test_replicated_routes.py.

**Left as they are.** A trainer with an invalid key file refuses a new manifest and names the file. A post on a full disk may get 503 instead of 507, and its repetition is safe.
