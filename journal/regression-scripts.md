# The regression scripts on release 0.7.0

A collection of 187 scripts, kept outside this repository, reproduces the bugs of 0.5.0 on the unchanged programs. Release 0.7.0 changes
documented behavior that their set-up relies on, so most failures said nothing about the bug that a script guards. The question was whether any of
them hides a bug. None does.

| Verdict | Scripts |
|---|---|
| Passes unchanged | 90 |
| Passes with the documented upgrade steps | 79 |
| Demands an old guess, and a test replaces it | 3 |
| Shows a known issue | 4 |
| Shows a documented limit, as on 0.6.0 | 2 |
| Fails in its set-up, on 0.6.0 too | 8 |
| Failed once in its set-up under load, and passed later | 1 |
| Shows a new bug | 0 |

## Method

[experiments/regression_scripts.patch](experiments/regression_scripts.patch) has the adaptations. They follow the changelog's upgrade steps, and change
no limit, timing, workload or seed. To repeat the run as root from the project's directory, with the collection's `data` beside the copy:

```sh
patch -d COPY/bugs -p1 < journal/experiments/regression_scripts.patch
OLD_SPLITCAST=.../bin/splitcast OLD_SPLITCAST_BIN=.../bin COPY/bugs/run_all.py --jobs 8
```

The two variables name installations of 0.4.0, at `84c372f` and `142ffab`, which two scripts need.

The first run was on `c227804e`, with only the support files and two paths adapted, at load averages of 20 to 117 on 32 cores. 138 scripts passed. Each other script was then
adapted, or run unchanged on 0.6.0. The passing scripts whose support file had changed were run again in their original form, to tell the
first two verdicts apart.

The second run had the whole patch. It ran 44 scripts of the store on `4dc41899`, and the other 143 on `85fc0be4`, with up to 14 jobs. 172 scripts exited with 0:
the 169 above, the one that had failed once, and the two scripts of periods, whose trigger the patch removes. The other 15 failed as the table below says.

Only each script's default variant ran. The variants that options select, `--control` and the load scripts did not.

## The rerun after the later fixes

On `413ada73`, with 3 jobs on 3 busy cores, 164 of the 187 scripts passed with the patch of then. The others were examined on later commits, and the patch now has their adaptations.

| Verdict | Count | Scripts |
|---|---|---|
| Fails as in the table below | 10 | large_post_after_timeout, state_removed_keeps_confirming, kd4, ks1, ks2, ks22, restore_omits_later_posts_notice, merge_after_rollback, retention_and_restore, restore_undoes_merged_posts. Only their last lines were compared. |
| Shows its known issue again, once its sites have last week's readings | 2 | ks7; ks15 in its case `jump` |
| Passes once its sites have last week's readings | 4 | ks3, ks5, ks25; ks16, whose neighbor without flows also needs `low_count = 0`. They wait for `joint`, which an empty embedding no longer gives. |
| Waits for the `joint` forecast on empty embeddings that it was written to expose | 1 | ks11_zero_embeddings; not adapted |
| Passes with the present decoder and order of the slots | 2 | core/low_count_rules_bypassed, values/low_count_rule_bypassed. Their imports are not in the released 0.7.0 either. |
| Passes unchanged once tcpdump is installed | 1 | one_way_outage_exceeds_budget: 8,810 of 10,000 bytes in 1 s, and 47,393 of 50,000 in 10 s |
| Showed a bug, and passes since its fix | 1 | clock_jump_at_trainer: [QW1](bugs/bug-qw1-wrong-clock-without-successor.md). The patch also replaces `time.sleep` in its replicas, which fails under libfaketime. |
| Not run, for lack of 0.4.0 | 2 | release_rollback_stays_unavailable, upgrade_repeated_key |

So 172 pass. kd5 and post_during_detector_change, which the table below lists, are among them.

## The scripts of the bugs of 0.7.0

A second collection reproduces the bugs of 0.7.0. These runs had 3 jobs on 3 or 6 busy cores, and no controls.

| Commit | Families | Passed | The others |
|---|---|---|---|
| a865c073 | PS, WK, MB, DR, HS, VA | 130 of 134 | Two need [a patch of their set-up](experiments/finds/empty_embeddings.patch). PS21's lost readings, which is [PS29](mqtt-window.md). DR1's had 503s for 3 s, and passes since [the paced links](paced-links.md). |
| 6ccad71e | DR, HS, OV1 to OV4 | 36 of 37 | OV3's had a p99 of 359 ms, while other scripts shared its site's core. Alone, it had 3, 3 and 12 ms in three runs, against a limit of 100. |
| b4effa33, with 9 jobs on 32 cores | PS, WK, MB, VA | 98 of 101 | The same two need that patch. One of WK20's showed [QZ1](bugs/bug-qz1-log-margin-without-replicas.md), and passes since its fix. |

On 6ccad71e, `verification.upgrade` from 0.7.0 passed its 205 checks, and `verification.harness --replicas --sites 3` found no violation and missed no limit. Each ran once.

## Scripts that do not pass

| Script | Verdict | Cause and replacement |
|---|---|---|
| feeds/known_parser_bugs | Old guess | Four cases demand that a post without a period is summed or divided by its spacing. Three of them fail on 0.6.0 too. With `source_interval`, which removes their trigger, all nine pass. Replaced by the tests of periods below. |
| feeds/bad_row_changes_period | Old guess | One case posts one good half of a minute without a period, which is now stored as a whole interval. With `source_interval` all four pass. Replaced by the tests of periods below, and for files by `test_bad_row_turns_no_part_into_a_whole_interval`. |
| operations/restore_omits_later_posts_notice | Old guess | It demands a later post's change id in the restore's output. The restore lists each differing reading with both values instead: `test_restore_changes_no_value_and_reports_every_difference`. |
| known/kd4_queue_during_outage | Known issue | FC26, as on 0.6.0 |
| known/kd5_neighbor_scale | Known issue | FC22, as on 0.6.0 |
| known/ks7_removed_operator | Known issue | SV11, as on 0.6.0 |
| known/ks15_bad_clock | Known issue | SV16 in its case `jump`, as on 0.6.0 |
| known/ks11_zero_embeddings | Documented limit | A site sends zeros until it has an earlier day of the same type (docs/model.md), as on 0.6.0. |
| membership/post_during_detector_change | Documented limit | It also times the loading of the new detector list (bugs/, SV36). Side by side, the longest delay was 8.7 s, and 8.0 s on 0.6.0; under the load of the first run it was 27.8 s. See `test_steps_continue_while_the_history_of_a_new_manifest_loads`. |
| clients/large_post_after_timeout | Set-up | Its slow post gets 200 instead of a timeout. See `test_posts_take_effect_in_the_order_of_their_arrival` and `test_no_correction_starts_while_a_post_that_timed_out_is_running`. |
| core/state_removed_keeps_confirming | Set-up | Its last export is refused. See `test_site_confirms_no_post_after_its_whole_state_is_deleted`. |
| known/ks1_rolled_back_replica | Set-up | A rolled-back and a lagging replica elect no trainer. See `test_site_waits_for_the_last_holder_of_rolled_back_changes`. |
| replicas/merge_after_rollback | Set-up | The same |
| storage/restore_undoes_merged_posts | Set-up | The same. For its restore, see `test_restore_changes_no_value_and_reports_every_difference`. |
| known/ks2_image_before_member_change | Set-up | The export of the old image is refused. See `test_image_from_before_the_first_replica_confirms_nothing`. |
| known/ks22_suspended_command | Set-up | No suspension of the import blocks a post. See `test_suspended_import_does_not_block_the_feed`. |
| storage/retention_and_restore | Set-up | `site backup` reports the flipped key. See `test_expiry_key_deletes_no_imported_reading`. Its other case, `restored_expired`, passes with `force-recovery`. |
| record/failed_rotation_revokes_all_tokens | Failed once | Adapted to read `.shared/`. In the first run its command started too slowly to reach the trainer within the last lease, so the set-up failed. It passed in both later runs. |

The tests of periods are less strict than those two scripts by design: a posted row that states no period is stored as a whole interval,
so a half or a five-minute total can be stored as one minute's flow. `test_post_whose_spacing_contradicts_the_interval_is_rejected` demands that nothing is
stored if the post proves another period. `test_feed_is_left_out_of_forecasts_until_it_states_its_period` demands that a feed of such rows is
reported and left out of the forecasts. A few such rows alone get no flag; docs/readings.md states that limit.

## Scripts that pass with upgrade steps

| Script | Adaptation |
|---|---|
| clients/rate_limit_on_replicas | `site settings` and `site apply` |
| clients/repeated_key_overwrites_correction | 409 for the reused key |
| core/skewed_neighbor_still_trains | A moved import path |
| failover/crash_revokes_approval | The replica's cache in `.shared/`, and its version file |
| feeds/clock_change_misread | `source_interval` and `max_delay` in the four live cases |
| feeds/small_misreads | `--flow-unit` in three cases, and `--ignore-columns` in one |
| known/ks5_deleted_readings_return | The restore's exit status 1 |
| membership/new_member_step_rollback | `force-recovery` |
| membership/release_rollback_stays_unavailable | `force-recovery` |
| operations/backup_omits_custom_weights | `force-recovery` |
| operations/corrupt_request_record_passes_checks | `force-recovery` |
| operations/restore_discards_intact_readings | `force-recovery` |
| operations/restore_overwrite_reverts_corrections | Restore without `--overwrite`, whose exit status may be 1 |
| operations/restore_overwrite_undoes_posts | Restore without `--overwrite`, whose exit status may be 1; `force-recovery` |
| operations/restore_prefers_outdated_store | Restore without `--overwrite`, whose exit status may be 1. It takes status 1 for a refusal, so only its check of the later posts applies. |
| operations/restore_redoes_undone_posts | Restore without `--overwrite`, whose exit status may be 1; change id from `site changes` |
| record/repeated_post_overwrites_correction | 409 for the reused key |
| replicas/merge_reverts_undo | Change id from `site changes` |
| replicas/shared_manifest_edit | `site settings` and `site apply`, which refuses the edit |
| review/old_region_step_rollback | `force-recovery` |
| review/restore_after_undo_period | Restore without `--overwrite`, whose exit status may be 1 |
| review/undo_false_corruption | Change id from `site changes` |
| review/undo_false_corruption_replicas | Change id from `site changes` |
| storage/full_ext4_sigbus | `force-recovery`, because it mounts an empty disk over `state/` |
| storage/parts_expire_or_vanish | Change id from `site changes` |
| storage/repeated_key_after_new_detector | 409 for the reused key |
| storage/repeated_post_defeats_undo | `--repeated undo`; restore without `--overwrite` |
| storage/restore_drops_store_records | The restore's exit status 1; `force-recovery` |
| storage/restore_overwrite_keeps_wrong_import | `site undo` instead of `--overwrite` |
| storage/restore_undoes_later_correction | Restore without `--overwrite`, whose exit status may be 1; change id from `site changes` |
| storage/undo_reverses_part_of_post | Change id from `site changes` |
| clients/: backfill_during_stall_deadlocks_replicas, follower_problems_hidden, sparse_post_stops_replicas | Its support file reads a replica's `.shared/` and `listen.toml`. |
| failover/: concurrent_first_replica_add, damaged_log_not_repaired, failover_drops_readings_lost, first_address_unreachable, generate_history_bypasses_log, import_over_slow_link, recover_ignores_lost_store, recover_keeps_lost_addresses, refused_post_overwrites_correction, remove_beside_full_disk, snapshot_accepts_masked_unit, status_hides_problems_during_switch, stopped_replica_joins_outdated_manifest | Its support file reads a replica's `.shared/` and `listen.toml`. |
| known/: ks8_rotated_token | Its support file reads a replica's `.shared/` and `listen.toml`. |
| record/: audit_records_lost, closure_ignored_on_full_disk, disk_fault_stops_serving, failed_post_stored_after_correction, false_rejected_change, status_step_decreases | Its support file reads a replica's `.shared/` and `listen.toml`. |
| replicas/: absent_replica_serves_nothing, clock_jump_at_trainer, corrupt_checkpoints_not_repaired, full_disk_trainer, merge_applies_refused_post, merge_repeats_undone_import, merge_splits_token_rotation, outdated_backup_and_export, recover_beside_running_replicas, stalled_follower_queries, trainer_ignores_closure, uncommitted_backlog_deadlock | Its support file reads a replica's `.shared/` and `listen.toml`. |
| review/: export_during_snapshot, replica_dns_backlog | Its support file reads a replica's `.shared/` and `listen.toml`. |
| clients/: alert_first_507, archive_end_year_9999, eviction_order, feeder_batch_too_large, full_disk_status_500, list_query_parameters, openapi_document_invalid, repeated_key_drops_rejected_rows | Its support file asks `/readyz?exclude=readings`. |
| review/: expiring_token_kills_worker, posted_parts_expire, reload_not_retried | Its support file asks `/readyz?exclude=readings`. |

## Passes that prove less than before

A script can also pass because a new rule stops its input before the fault, so the output of the passing scripts was read too.

- Nine cases in feeds/small_misreads, feeds/title_changes_unit and feeds/workbook_misread accept a refusal, and were refused because their flows are all
  multiples of 4, which may be rates. The patch gives them `--flow-unit veh/interval`, so that they reach their subject again. All still pass. The four of
  title_changes_unit are then refused for their titles.
- operations/restore_overwrites_live_corrections posts its corrections after the restore's first line of output, which now comes at the end. A copy that
  posts from the start of the restore kept all 70 corrections. `test_interrupted_restore_keeps_the_posts_between_its_operations` posts before every operation.
- operations/interrupted_restore_loses_posts interrupts a restore while the store's directory is absent, and saw no such moment in 10 attempts.
