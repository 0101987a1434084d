# Finds in the operator's tools

Finds 1 to 6 are in release 0.7.0 (17aebb9c). Finds 7 to 9 came with fixes after it, and their scripts pass or do not apply on that commit.
Each script runs the unchanged `splitcast` from PATH, takes its ports from `BASE_PORT`, exits with 1 while its bug shows, and passes with `--control`.
Those with an earlier release extract it from this repository's history. Paths of code are relative to `src/splitcast/`.

## 1. QC1: Commands succeed at a running earlier release that cannot read their files

- **Class:** Wrong answer, and a revoked token that works. Rank 2.
- **Promises:** K43 (installing over a running site is allowed), F66, C14, C16.
- **Trigger:** 0.7.0 is installed over a running site of 0.6.0. Before the restart, the operator runs `site plan`, `site add-token --monitoring-only` and `site revoke-token`.
- **Expected:** Each command takes effect or is refused, as those that change readings are.
- **Got:** All exit with 0. The closed road is forecast at 27, and the revoked token gets 200. The site reports `annotations_rejected` and `configuration_rejected`.
  It also rejects the files of `site source` and `site join`. At a site of 0.3.0, any `site rotate-token` leaves the old token valid.
- **Control:** The site is restarted first.
- **Cause (read; the site's problems agree):** Only writes of readings and `replica add` call `require_current_format`. `edit_versioned_site` (`admin/document_editing.py`) does not.
- **Repeated:** 2 of 2 for the closure, and once for each of the others.
- **Script:** `newer_command_at_older_site.py`

## 2. QC2: After an upgrade, a repeated post stores the parts that 0.5.0 has undone

- **Class:** Wrong stored values. Rank 3.
- **Promises:** K40; docs/stored-readings.md (a known key with the same rows "stores nothing again").
- **Trigger:** Under 0.5.0, a post of parts with an `Idempotency-Key` is undone. The client repeats it after the upgrade.
- **Expected:** The undo stays.
- **Got:** The readings that the post had added are back. In random stores, 201 and 2 values returned from 0.5.0, and 9 from 0.4.0.
- **Control:** The post is repeated before the upgrade. A store of 0.6.0 passes too.
- **Cause (read):** `_store_readings` (`storage/readings/state_machine.py`) applies a legacy request again, except where `remove_written_cells` finds a layer of the same period. The undo of 0.5.0 erased the parts, and left only their undone sums.
- **Repeated:** 4 of 4.
- **Script:** `repeated_post_revives_undone_parts.py`

## 3. QC3: `site apply` accepts a card with which no replica can start, and no command can take it back

- **Class:** Outage. Rank 2.
- **Promises:** C15; docs/replicas.md (`site apply` "refuses a document with which the site could not start").
- **Trigger:** An edited `card.toml` lists a new detector twice.
- **Expected:** A refusal.
- **Got:** Every worker ends with an `IndexError`, and posts get 503. After a restart all replicas exit. Commands need a running majority, so the card stays, also after `replica recover`. `site doctor` calls the manifest consistent.
- **Control:** The detector is listed once.
- **Cause (read; the traceback agrees):** `_validate_document` (`admin/document_copies.py`) does not call `validate_site`, and `apply_own_detectors` adds both entries.
- **Repeated:** 4 of 4, two of them with the restart.
- **Script:** `applied_card_stops_replicas.py`

## 4. QC4: Replicas keep only one of two annotations with the same id

- **Class:** Wrong answer. Rank 3.
- **Promises:** F66, C15.
- **Trigger:** An entry of `annotations.toml` is copied for a second road, with its id. Then `replica add` runs, or the file is applied at a replicated site.
- **Expected:** Both closures, as without replicas, or a refusal.
- **Got:** The first closure is gone without a message, and its road is forecast at 24.
- **Control:** The ids differ.
- **Cause (read):** `_split_annotations` (`replica/documents.py`) keys the entries by id.
- **Repeated:** 2 of 2.
- **Script:** `replicas_drop_annotation.py`

## 5. QC5: A backup with qualified ids replaces the corrections of a directory from before `--qualify-ids`

- **Class:** Confirmed data lost. Rank 2.
- **Promises:** K4, K15.
- **Trigger:** A site's directory is rolled back to before its ids were qualified. The operator corrects and deletes readings, restores the newest backup, and qualifies the ids again.
- **Expected:** The stored values stay, and are reported as differences.
- **Got:** The restore reports only added readings, and exits with 0. Afterwards the correction and the deletion are reverted.
- **Control:** The ids are qualified before the restore.
- **Cause (read):** `find_stored_aliases` (`storage/readings/aliases.py`) returns nothing for a site without aliases. The backup's `SITE/ID` columns are then gaps, and get the newest stamps.
  It needs a chunk that was written after the qualification, since only a write renames its columns.
- **Repeated:** 3 of 3 with such a chunk.
- **Script:** `restore_ignores_qualified_ids.py`

## 6. QC6: A detector that is retired and listed again loses the mask of its lasting fault

- **Class:** Wrong answer without a flag. Rank 1.
- **Promises:** F57 (a fault stays masked across "changes of detectors").
- **Trigger:** A detector has sent vehicles per hour for longer than the window, and is masked. A `site update --detectors` omits it by mistake, and is corrected seconds later.
- **Expected:** It is `implausible` again.
- **Got:** It is forecast at about 1,600 where the true flow is under 50, with no flag, also after a restart.
- **Control:** Another detector is omitted.
- **Cause (read; a test of the file alone agrees):** `ScreeningFile.save_snapshots` (`worker/screening_file.py`) writes only the present detectors, so the detector is learned anew from the faulty window.
- **Repeated:** 4 of 4.
- **Script:** `readded_detector_unmasks_fault.py`

## 7. QC7: The undo that a redo prints also reverts another post

- **Class:** Wrong stored values. Rank 2. It came with a14194d7.
- **Promises:** D1; the printed command "reverses it".
- **Trigger:** Two posts have each replaced 10 by 77, and both values were sent again. One is undone with `--repeated undo`. `site redo --since` covers both, and its printed command is run.
- **Expected:** The readings from before the redo.
- **Got:** The other post's reading is 10 too.
- **Control:** That post's value was not sent again.
- **Cause (read):** `undo_changes` (`cli/changes.py`) passes the whole selection to `plan_repetition_reversal`, whatever `--switched-after` says.
- **Repeated:** 2 of 2.
- **Script:** `printed_undo_reverts_other_post.py`

## 8. QC8: After a rollback and a restore, a repeated correction is not stored

- **Class:** Wrong answer. Rank 3, since the restore lists the reading in `different.csv`. It came with a14194d7.
- **Promises:** K34 and the remedy of `readings_lost` (repeat the posts); docs/stored-readings.md (`superseded`).
- **Trigger:** A rollback loses a correction that a backup has. The operator restores that backup, and the client repeats the correction with its key.
- **Expected:** The correction is stored.
- **Got:** 200 with `superseded`, although nothing was written since. The store keeps the value from before the correction.
- **Control:** No restore.
- **Cause (read):** `_plan_records` (`storage/backup/restoration.py`) copies every key, also of posts whose values the store has not taken.
- **Repeated:** 2 of 2.
- **Script:** `restored_key_discards_correction.py`

## 9. QC9: Commands overwrite shared files through symbolic links

- **Class:** Lost configuration, and an outage of another site. Rank 2. It came with f87ce250, and 551b5cc3 has fixed it.
- **Promises:** C10; docs/cli.md (the region's manifest combines all cards).
- **Trigger:** (a) Two sites link to one HTTPS certificate and key, and one runs `site rotate-api-certificate`. (b) A site's `region.toml` links to the maintainer's manifest, and `site join` runs.
- **Expected:** The shared files stay valid.
- **Got:** (a) The shared certificate is replaced, but its key is not, and the other site no longer starts. (b) The region's manifest has 2 of its 4 sites.
- **Control:** Copies instead of links.
- **Cause (read):** `replace_file` (`system/files.py`) follows every link, also for content that is only this site's. `write_api_identity` replaces the key's link instead.
- **Repeated:** 2 of 2 each.
- **Scripts:** `rotation_overwrites_linked_certificate.py`, `join_truncates_linked_manifest.py`

## What held

- **Random stores of 0.3.0, 0.4.0 and 0.5.0** (K40, K7, K8), and one of 17aebb9c under a14194d7. Exports, lists of changes, undos and redos were equal, and so were their backups, restored as a copy and as gaps.
- **Three replicas of 0.4.0 and of 0.5.0** under `cluster up`, upgraded with a killed, lagging one (K36, K41). Readings, closures and revocations were equal at all. A dozen commands then worked, also at a region of 0.3.0. The commands of 0.7.0 were refused while the old replicas ran.
- **A lasting fault stayed masked** (F57) across edits of `history_days`, holidays and `speed_unit`, qualified ids, 200 added detectors, undos and redos, a failover, `replica recover`, and restores of a follower's backup and of two backups in turn.
- **A restored copy beside the running replicas** took no edge, and the original was joint again after the copy had served in its place.
- **`site apply` of extreme values** (C15) in settings, annotations and detector details stopped nothing.
- **`load_and_check.py`** (C66, C69, K1): two runs of 130 and 150 s added or removed a replica 46 times, beside 32 kills and pauses. They lost none of 737 confirmed posts, and no import, deletion, undo, token or annotation, also in 32 backups. No step went backward.

## Leads

- `compute_map_size` maps up to 2 TiB per store since a14194d7. That exceeds the 512 GiB of address space of an arm64 kernel with 39 bits.
- Restoring an older backup now records its deletions and undos. A newer backup, in which they were reversed, should then fill nothing there and only report differences.
- An import that is undone on its 89th day is discarded a day later, although the undo prints a redo.
- In a region that was copied to each host, a command in another host's copy of an unstarted first replica should succeed without effect while the site is down.
- `site apply` accepts a card with an empty detector id. `site confirm-level --detectors ""` should select the default detectors.
- `region remove` leaves the pending edges of an invitation, which a later site of that id should get.
- Not tried: a full store, limits of file size and inodes, a retention pass over an upgraded store, and network partitions.
