# RP56: a large site serves null after a failover

State: fixed

Found by the [national fault check](../national-faults.md), in run 13: each of four failovers of a hub with 1,000 detectors was followed by 0.2 to 0.35 s of `null` responses, although all blocks were loaded.

Cause: One publication forecasts at most 6 blocks. A new engine has no earlier forecast for the others, and its first publication replaced the inherited forecast, which had all.

Fix: `RecordPublisher` publishes no forecast of a new engine until it has every loaded block. The steps go on meanwhile. That also covers a restarted worker, whose server keeps the last forecast.
Forecasting all blocks in the first step was not chosen: at 20,000 detectors that should take longer than the 2.5 s after which a worker counts as stalled.

The forecast that is saved with those first steps still lacks the blocks. In run 14, a starved trainer handed over at its first step, and its successor served that forecast for 11 s.
After a handover, the successor now keeps the forecast that was being served.

Without a handover, a successor cannot know what was served, and inherits the saved forecast. So no step is saved without those blocks any more: a new engine forecasts them 6 at a time between its heartbeats,
and runs its first step afterward. That delays the first step by as long as the first publication was delayed before. Saving no forecast with such a step was rejected, since a later renewal of that step may have been served.

On three real replicas of 1,100 detectors (`experiments/large_failover.py`), three rounds each killed the trainer's worker, and then that replica at its new worker's first step, or after 20 s if another had taken over.
Before, 61 of 3,227 responses had `null` blocks, and afterward none of 4,765. Both runs had three 503s.

Tests: `tests/worker/test_publisher.py::test_new_engine_publishes_no_forecast_that_lacks_a_loaded_block`,
`tests/replication/test_simulator.py::test_handover_keeps_the_served_forecast_instead_of_an_unpublished_step`, and
`tests/engine/test_large_changes.py::test_forecast_that_is_saved_with_the_first_step_has_every_block`.
