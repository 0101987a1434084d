# What the rules of 0.7.0 did to the known bugs

Release 0.6.0 listed 100 open bugs, and a review found 15 more (NW1 to NW15). The count had risen with each round of fixes, because most fixes refined a guess.
Release 0.7.0 replaced the guesses by rules, one per family: [notes](notes-set-no-value.md), [periods](stated-periods.md), [the repeated hour](repeated-hour.md),
[restore](restore-fills-gaps.md), [undo](undo-by-request.md), [loss reports](loss-reports.md), [documents](documents-by-command.md), [replica keys](replica-keys.md),
[recovery](recovery-without-a-neighbor.md) and [the envelope](envelope.md). This entry counts the result. The states are model-labelled, from each
bug's note in [bugs/](bugs/), the manual and the tests. Every test that this entry names was run, and passed.

## Totals

| State | Meaning | Of 0.6.0's 100 | Of NW1 to NW15 | Found by the independent tests |
|---|---|---|---|---|
| Fixed | The loss, leak or wrong answer is gone. For an ambiguous input, the fix is a refusal. | 31 | 15 | 19 |
| Documented refusal or flag | The product refuses or flags by a documented rule that names the remedy. | 37 | 0 | 0 |
| Stated limit | The effect remains, at least in part, and a page of the manual says so. | 10 | 0 | 0 |
| Open | It is in docs/known-issues.md. | 22 | 0 | 2 |

So the list of open bugs fell from 100 to 24, but only 31 of the 100 were fixed. Many of the refusals and flags behave as in 0.6.0, and have only
become the specification. The 10 limits can still lose data, answer wrongly or leak.

Two choices make these totals lower than the notes' own words suggest. The notes call IN14, IN6 and IY6 "closed", but their rows are still stored as whole
intervals, so they count as a flag and two limits. And a wrong level that is still served, now with a flag, counts as a flag and not as a fix.

## The 100 bugs of 0.6.0

| Ids | State | Today | Tests |
|---|---|---|---|
| IN22 | Fixed | A title dates no daily table; the table is refused. | `test_title_dates_no_daily_table` |
| IN23, IN25, IT8, CZ1, CZ3, IR6, IR7, LA4 | Fixed | Such a note refuses the input. A long table is still read with the defaults if its note has only unknown words and no symbol. | `test_note_changes_no_value_and_a_zone_or_unit_stores_nothing`, `test_any_note_refuses_a_wide_or_daily_table` |
| IY8, IW5, IV8, IU3, IR5, LA7 | Refusal or flag | The error quotes the note and names the options. | `test_only_a_zone_or_unit_refuses_a_long_table`, `test_refusal_quotes_the_note_and_shows_the_rows_and_the_options` |
| IN14 | Refusal or flag | The rows are still stored as whole intervals. Forecasts use them until the spacing is proven, and then leave them out. Evenly spaced corrections are accepted. | `test_other_period_is_stored_but_unused_until_it_is_stated`, `test_evenly_spaced_corrections_are_posted_without_an_option` |
| IN6 | Stated limit | A file is rejected. A few coarser rows in a post are still stored as single intervals, by the API's contract. | `test_spacing_decides_the_period_of_a_file`, `test_posted_row_is_stored_as_one_interval_or_rejected_whatever_the_flows` |
| IY6 | Stated limit | The first part is still stored as the whole interval, and the second is reported as `misaligned`. | `test_extra_rows_of_a_post_change_no_whole_interval` |
| IX7 | Fixed | Stray rows are no longer summed; the file is refused. | `test_file_is_read_with_one_period_or_refused_whatever_the_flows` |
| IR8 | Refusal or flag | A file has one period. | `test_file_with_two_periods_is_refused` |
| CN2 | Fixed | A row is stored in its proven pass, or rejected. | `test_row_is_stored_in_its_true_pass_or_rejected` |
| CN3, IW10, IT3, IT4, CZ4 | Refusal or flag | A row needs an offset, both passes or `max_delay`. | `test_rows_that_fit_both_passes_are_rejected`, `test_live_row_of_the_second_pass_needs_a_max_delay` |
| TL7 | Fixed | No `speed_unit` means `unspecified`. | `test_manifest_without_a_speed_unit_does_not_claim_one` |
| IX10 | Refusal or flag | The site reports `speed_unit_required`. | `test_speed_is_converted_only_to_a_unit_that_the_manifest_states` |
| IX3 | Refusal or flag | It needs `--detector-column`. | `test_id_that_may_number_the_rows_needs_the_detector_column` |
| IX4 | Refusal or flag | It needs `--ignore-columns`. | `test_unknown_value_of_a_status_rejects_its_row_and_names_the_options` |
| IX6 | Refusal or flag | It needs `--occupancy-unit`. | `test_option_settles_small_percentages_with_unknown_formats` |
| SF7, SH2 | Fixed | An undo finds a repeated value, and asks. | `test_value_that_a_revising_post_has_repeated_stays_until_it_is_undone_too`, `test_undo_finds_a_value_that_an_interrupted_post_has_repeated` |
| SR2, ST53 | Fixed | A key with other rows gets 409. | `test_key_stores_no_other_row_among_later_parts_or_deletions` |
| SY2 | Fixed | The client reuses a failed call's key. | `test_key_of_a_failed_call_is_reused_until_the_site_has_answered` |
| ST30 | Stated limit | A delayed post without a key still replaces a correction, which its undo brings back. | `test_correction_that_a_delayed_post_at_another_replica_replaced_can_be_brought_back` |
| SE2 | Stated limit | The undo of a change of 0.5.0 still removes the pending part, which a redo brings back. | `test_pending_part_of_unknown_origin_is_undone_and_redone` |
| ST41, ST46, SK5, ST55 | Fixed | A restore changes no stored value. | `test_restore_changes_no_value_and_reports_every_difference` |
| ST13 | Stated limit | Those readings still return, now as a change that can be undone. | `test_import_whose_undo_left_no_trace_returns_as_a_change_that_can_be_undone` |
| SK11 | Fixed | Only a dismissal ends a loss report. | `test_only_a_dismissal_ends_a_report` |
| ST22 | Fixed | The rollback is reported, except in three cases that docs/operations.md states. | `test_site_without_a_neighbor_reports_a_rollback_of_its_directory` |
| SG6 | Refusal or flag | An empty `state/` looks like a missing disk. | `test_link_to_an_empty_directory_is_refused_until_the_site_has_stores` |
| RJ4, RH4, LA1 | Fixed | Documents change only by command. | `test_old_annotations_keep_a_newer_closure`, `test_generated_file_needs_overwrite_and_then_revokes`, `test_dropped_files_are_reported_and_apply_only_by_command` |
| RP6 | Stated limit | The isolated image still confirms posts, and keeps them for an export. | `test_isolated_image_keeps_its_posts_until_a_replica_stops_it` |
| RP22 | Fixed | A replica without a lease accepts no token. | `test_rotated_token_reads_no_status_at_a_replica_without_a_majority` |
| TL11 | Fixed | Each replica has its own key. | `test_removed_replica_cannot_pose_as_a_member_with_a_new_key` |
| SV34 | Fixed | The reply does not depend on stored values. `/v1/status` still counts changed values for a read token. | `test_replies_to_a_write_token_do_not_depend_on_stored_values` |
| FC32 | Fixed | Followed readings are rounded first. | `test_followed_event_identifies_no_small_reading` |
| SV18 | Stated limit | Every threshold has a less protected band above it. | `test_raised_low_count_hides_the_counts_just_above_the_default` |
| SX5 | Stated limit | A site without flows shares less, and reports `sharing_restricted`. | `test_detectors_without_flows_count_as_low_count_ones` |
| SV17 | Stated limit | It is fixed where the site knows of the loss. The step can still go backward after `force-recovery` or a silent rollback. | `test_lost_or_restored_site_never_takes_its_step_from_its_clock_alone` |
| SY4, SV35 | Refusal or flag | The site waits for `force-recovery`. | `test_lost_or_restored_site_never_takes_its_step_from_its_clock_alone` |
| SX1 | Stated limit | Going back to an earlier release is outside P5. Only the upgrade is tested. | `test_upgrade_never_lowers_the_step` |
| FC27 | Refusal or flag | The level is still followed, but flagged outside the envelope. GS4 and GS5 are what remains. | `test_envelope.py` |
| LR5 | Refusal or flag | The level can still be learned, but stays `undecided`. | `test_wrong_level_stays_flagged_after_the_reference_days` |
| LR6, LB1 | Refusal or flag | The speeds are followed and `undecided`. | `test_wrong_unit_stays_flagged_in_a_jam_at_the_typical_speeds_of_the_right_unit` |
| FV9 | Refusal or flag | The occupancies stay `undecided`. | `test_tenfold_occupancies_stay_undecided_after_they_are_learned` |
| FY6, FX6 | Refusal or flag | A steady speed is `undecided` in a queue, and otherwise `stuck`. | `test_adjacent_stuck_speeds_that_pass_as_a_queue_are_undecided`, `test_steady_speed_at_one_detector_is_followed_only_in_a_queue` |
| FU3, FU4, FS3 | Refusal or flag | The loop is followed and `undecided`. | `test_failed_loop_that_passes_as_a_queue_is_always_flagged` |
| FC4 | Refusal or flag | The incident is followed and `undecided`. | `test_drop_beside_a_silent_majority_is_undecided` |
| FT1, FT2 | Refusal or flag | The readings are masked and flagged. | `test_return_from_a_drop_to_near_the_typical_level_is_flagged`, `test_end_of_a_steady_jam_on_the_first_day_is_flagged_as_a_wrong_unit` |
| FS6 | Refusal or flag | The same | `test_masked_readings_after_a_long_fault_are_flagged` |
| FY7, FZ8 | Refusal or flag | The same | `test_weekly_rise_at_a_small_site_is_implausible`, `test_estimates_on_the_first_day_let_multiples_prove_a_wrong_unit_for_a_week` |
| FX7 | Fixed | A coarse typical occupancy is `null`. | `test_typical_occupancy_is_precise_or_null` |
| LA2 | Refusal or flag | The old readings are shown, and marked as unscreened. | `test_series_omits_or_marks_a_past_wrong_unit` |
| FS7 | Open | The detectors in the jam have no flag until it clears. | Expected to fail |
| FC22, FC26, FC28, FU6 | Open | Forecasts can be wrong. | Expected to fail |
| LD1, RP19 | Open | Forecasts can be outdated during a failover. | Expected to fail |
| SV11, SV14, SV28 | Open | Traffic between sites can be unwanted. | Expected to fail |
| SV23, SV30, LD4, RP25, RP40, RP51, CF14, SY3 | Open | Requests can fail or be slow. | Expected to fail |
| CF15, SV16, AL6a, TC5 | Open | They are unchanged. | Expected to fail |

## NW1 to NW15

| Ids | State | Today | Tests |
|---|---|---|---|
| NW1 | Fixed | Each overwriting post is one change. | `test_undo_of_a_post_keeps_the_next_correction`, `test_each_replaced_value_returns_in_turn` |
| NW2 | Fixed | Only measured means of DATEX II are read. | `test_datex_lanes.py` |
| NW3 | Fixed | A constant unread column refuses the file. | `test_constant_column_refuses_a_file_until_it_is_named` |
| NW4 | Fixed | A flow that may be a rate needs `--flow-unit`. | `test_flow_rates.py` |
| NW5 | Fixed | No speed is stored at a flow of 0, and conflicting rows are rejected. | `test_conflicts.py` |
| NW6 | Fixed | `evaluate` and `leakage` name the sites without readings. | `test_site_without_readings_is_named` |
| NW7 | Fixed | An older manifest is refused. | `test_older_manifest.py` |
| NW8 | Fixed | The probability follows the served speed. It is too high for a jam that clears soon. | `test_congestion_follows_the_speed_of_a_declared_event` |
| NW9 | Fixed | The site reports `marker_unwritable`. | `test_unwritable_marker_is_a_problem_until_it_can_be_written` |
| NW10 | Fixed | A new worker runs the server's release. | `test_installed_release.py` |
| NW11 | Fixed | The three conditions are reported. | `test_site_health.py` |
| NW12 | Fixed | Those inputs are read. | `test_encodings.py`, `test_gzipped_post_is_stored` |
| NW13 | Fixed | The schema has no `items: false`. | `test_tuples_have_no_boolean_schema_that_client_generators_reject` |
| NW14 | Fixed | The table is readable, and the map agrees with it. | `test_dashboard_readability.py` |
| NW15 | Fixed | The map shows the closure. | `test_map_shows_a_declared_closure_as_closed` |

## Found by the independent tests

Each family was tested by a model that had not written it. They found 21 bugs, most of them in the new rules.

| Id | State | Bug |
|---|---|---|
| [GB1](bugs/bug-gb1-deletion-command-splits-detector-id.md) | Fixed | A restore's `site delete` command splits a detector id at its comma |
| [GC1](bugs/bug-gc1-sole-voter-image-without-a-key.md) | Fixed | A sole voter's image from before the upgrade confirms posts beside the site |
| [GF1](bugs/bug-gf1-text-outside-the-table.md) | Fixed | A unit or zone outside the table is ignored |
| [GF2](bugs/bug-gf2-unknown-rate-in-unit-column.md) | Fixed | An unknown rate in a unit column is ignored |
| [GF3](bugs/bug-gf3-datex-test-publications.md) | Fixed | DATEX II test publications are stored |
| [GF4](bugs/bug-gf4-trees-fitted-on-late-readings.md) | Fixed | The tree controls are fitted on readings that have not arrived |
| [GP1](bugs/bug-gp1-backfill-span-covers-live-readings.md) | Fixed | A backfill's span covers live readings |
| [GP2](bugs/bug-gp2-one-row-omits-sampled-history.md) | Fixed | One clean row omits a sampled history |
| [GP3](bugs/bug-gp3-read-only-site-uses-wrong-period.md) | Fixed | A read-only site uses a feed with the wrong period |
| [GP4](bugs/bug-gp4-open-span-not-shown.md) | Fixed | An open span is missing from the detector's views |
| [GR1](bugs/bug-gr1-worker-inherits-held-locks.md) | Fixed | A replacement worker inherited the locks of the server's threads |
| [GR2](bugs/bug-gr2-key-rotation-hides-rollback.md) | Fixed | A key rotation hid a rollback of the site directory |
| [GS1](bugs/bug-gs1-deletion-drops-envelope.md) | Fixed | Deleting or correcting the oldest readings ends the flag of a fault that continues |
| [GS2](bugs/bug-gs2-sparse-detector-unchecked.md) | Fixed | A detector that reports in under half of the intervals never leaves its envelope |
| [GS3](bugs/bug-gs3-migration-learns-fault.md) | Fixed | An upgrade learns a fault from the weeks before the window as the envelope |
| [GS4](bugs/bug-gs4-wrong-level-inside-envelope.md) | Open | A wrong level inside the envelope has no flag |
| [GS5](bugs/bug-gs5-fault-in-first-week.md) | Open | A fault in a detector's first week becomes its envelope |
| [GS6](bugs/bug-gs6-double-rounding.md) | Fixed | A followed whole reading is rounded twice |
| [GU1](bugs/bug-gu1-value-under-hidden-post.md) | Fixed | No undo brings back a value under a delayed post and a later change |
| [GU2](bugs/bug-gu2-undo-keeps-parts-of-equal-sum.md) | Fixed | The undo of a large post keeps some of its parts |
| [GU3](bugs/bug-gu3-printed-reversal-selects-later-posts.md) | Fixed | The printed reversal of `--since` selects later posts too |

## The upgrade procedure

The changelog's procedure was followed once, on a running region of 0.6.0 with one site of three replicas and two without. Two sites were upgraded. Their exports
were byte for byte the same afterwards, their steps rose, and they were joint with the site that stayed at 0.6.0. Release 0.6.0 restored its own backup, and refused one of 0.7.0.

The first draft was wrong in two places:

- It said to save `max_delay` and `ignore_notes` while the site is stopped. A stopped replica refuses that, so a replicated site saves them after the start.
- It ran `site check-feeds` once. A sample that is refused for its unit hides its need for `max_delay`, so the check must be repeated.
