# WK8: An edit of settings, a restart or a failover serves `null`

State: partly fixed

Found by the independent tester `blocks`, a model. Up to 3,100 of 4,000 detectors were `null` after an edit, and all 3,000 after a restart.

**Cause.** A new model published after its first 6 blocks. A start used no file that differed from the store in over 200 chunks. A successor waited only 12 s for its history.

**Fix.** A new model's first step waits for all loaded blocks, like a new engine's. A start loads every valid file, and queues its differences. A worker or trainer that has inherited a forecast keeps it until all blocks are loaded. A start without any earlier forecast and without valid files still serves `null` with `warming_up`, since the alternative is 503 for all blocks.

A start after a change of detectors or links that had not been loaded found no file for the changed blocks. Each file now names its detectors, and a start derives up to 6 such blocks from the former files, or 1 to 2 with a long history ([QU3](bug-qu3-derived-blocks-delay-a-start.md)). The queue then builds them from the store.
At 2,000 detectors with 8 days, the first forecast after an added detector had 51 nulls, and after 5 retired ones 195. It now has only the added detector's, and comes 0.5 and 1.4 s later.

**Still open.** A large site that starts without an earlier forecast serves `null` for each block without a valid file: after an upgrade, after damage, or after a change of more blocks than that. `test_start_after_an_upgrade_has_every_block` is expected to fail.
Taking the readings from an old release's files would save little, since screening them is most of a build. A first history of only the last day would lack the typical values, and neighbors would train on its embeddings. Neither was built.

**Cost.** Each derived block delays a start by its screening, which takes up to 3 s. A large site makes no step for a few seconds after such an edit. An inherited forecast can stay for the minutes of a build. After a restart, a correction that a file lacks is missing until the queue has screened it again.

**Test.** tests/engine/test_large_changes.py: `test_no_forecast_lacks_a_block_after_an_edit_of_the_model_settings`; tests/worker/test_publisher.py: `test_new_worker_keeps_the_last_forecast_until_all_blocks_are_loaded`; tests/worker/test_history_queue.py: `test_start_loads_every_file_after_a_long_import_for_one_detector` and `test_start_after_a_change_of_detectors_has_the_others_of_their_block`. The script is `blocks/settings_edit_serves_nulls.py`.
