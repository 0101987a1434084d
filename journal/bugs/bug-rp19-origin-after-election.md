# RP19: a successor serves a wrong or earlier origin

State: fixed

Found by the independent tester `replicas`, a model. After the trainer's clock jumped by 3 h, its successor served that
origin in 5 of 24 jumps. The tester `record` saw the origin go backward after elections.

Cause: The step entered the log before the clock was compared. A successor served the forecast that was saved with the
last step, although the trainer may renew it within that step.

Fix: The clock is compared first: 0 of 8 jumps. A successor serves the newest forecast of that step that it has held.

A trainer that was cut off could still renew its forecast during its last lease (11 of 55,699 answers in one load run).
It now serves a renewal only after a majority has answered a later heartbeat, which costs one round trip. After all disks
were full, a successor also served the step that had waited for its commit, with its old origin (11 of 42,270 answers).
It now waits for its own first step if it has seen a later renewal.

The trainer could still be cut off between that answer and the arrival of the renewal, and its successor then served the previous
origin. The heartbeat that a majority answers now announces the renewal, and each vote repeats the newest announcement. So a successor
learns of every renewal that can have been served. If it lacks that forecast, or a voter has known no leader since its start, it waits for its own first step.
Renewing only with a committed step would have frozen the origin while all disks are full.

Cost: three more integers in a heartbeat and a vote, and the wait for the first step in those cases. With `kill-trainer` and `isolate-trainer` at 3 sites on 2 cores of a
busy machine, the serving gaps were 0.12 to 0.38 s. One earlier run of `kill-trainer` without the change had 0.19 to 0.28 s.

Another attempt was not kept: a successor withheld an inherited forecast whose origin precedes the current interval. That needs
no message, but applies to every failover in the first seconds of an interval, where the bug needs one within a round trip. The
serving gap rose from 0.12-0.18 s to 0.19-0.30 s. With a restarting worker at the successor it rose from 0.2 s to 1.1 s, with 503s,
since serving then waits for a worker.

Test: `tests/replica/test_replica.py::test_step_of_a_wrong_wall_clock_does_not_enter_the_log` and
`tests/replication/test_simulator.py::test_successor_serves_the_newest_forecast_of_the_last_step`,
`test_successor_serves_no_step_that_is_older_than_a_renewal`, and
`test_successor_serves_nothing_older_than_a_renewal_whose_grants_were_lost`. That replaces an expected failure which required the lost forecast itself.

Independent check by the tester `held`, a model: The old test was wrong, since no successor can serve a forecast that only the old trainer had. The new one forbids every older forecast.
It allowed 5.8 s until the successor serves, where the old one allowed no wait after the election. The limit is now 1.3 s after the renewal, of which the old lease takes 0.8 s. The three cases take 1.03 to 1.08 s.
