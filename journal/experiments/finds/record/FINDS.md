# Finds in the operator's commands under load

The tester, a model, began at a865c073. The scripts run a registrar and sites of 12 detectors. Those that upgrade need `OLD_BIN`, the directory with the `splitcast` of 0.7.0, and the load needs `mosquitto`.
Paths of code are relative to `src/splitcast/`. The notes `journal/bugs/bug-qr*` have the fixes.
The scripts of all seven finds pass on 75d3a613, except that of QR3, which was last run on 20cb5907 and passed there.

## 1. QR7: After a rollback and a restore, a source's old revision replaces a later correction (rank 2)

- **Class:** Lost confirmed data.
- **Promises:** U7, K16.
- **Trigger:** A source revises a reading from 10 to 20. `state/` returns to a copy from before that. The operator restores a later backup, imports `different.csv`, and corrects or deletes the reading before the source has read it again.
- **Expected:** The correction stays, since the source has revised nothing since.
- **Got:** The reading is 20 again.
- **Control:** Without the rollback, the correction stays.
- **Cause:** `select_newer_values` (`storage/readings/pulled.py`) leaves a revision that the backup has stored unchanged out of the source's record, which so keeps the 10.
- **Repeated:** 2 of 2, and twice in the load, with a URL and a directory.
- **Script:** `source_reverts_correction_after_restore.py`

## 2. QR2: A restored site publishes the backup's detectors (rank 2)

- **Class:** Lost links and rejected readings, without a report.
- **Promises:** M24, and "A backup from before a change of membership" in docs/backups.md.
- **Trigger:** A detector is added after the backup that `rotate-certificate` asks for, and the site is restored. With any other backup, `site update --advertise-host` after the restore does the same (`--move`).
- **Expected:** The site reports `manifest_refused`, and the manifest keeps the detector.
- **Got:** The manifest loses the detector and its links, and no problem says so.
- **Control:** Without the rotation and the move, the site reports `manifest_refused`.
- **Cause:** `_publish_card` (`admin/membership_refresh.py`) sends the whole restored card after any change of it.
- **Repeated:** 2 of 2, once with each trigger.
- **Script:** `restored_card_retires_detector.py`

## 3. QR3: A restore stores an import again that is undone while it runs (rank 2)

- **Class:** A confirmed undo is lost.
- **Promises:** K4, K9, D1.
- **Trigger:** `site undo` during `site restore --readings-only`, which takes 15 s for a year of readings.
- **Expected:** The undone readings are reported in `deleted-in-store.csv`.
- **Got:** The restore prints "100 readings added", and the wrong values are back.
- **Control:** An undo before the restore stays.
- **Cause:** `_read_chunk_pairs` (`storage/backup/restoration.py`) reads the undone changes once, and each chunk later.
- **Repeated:** 2 of 2, at one of the script's five delays.
- **Script:** `restore_revives_undone_import.py`

## 4. QR5: A repeated post gets 409 after `--qualify-ids` (rank 3)

- **Class:** Wrong refusal. Its remedy, a new key, overwrites a later correction.
- **Promises:** D17, D18, A26.
- **Trigger:** A post is repeated with its key and body after `site update --qualify-ids`.
- **Expected:** 200.
- **Got:** 409, "other rows were accepted".
- **Control:** After an update without that option, it gets 200.
- **Cause:** `_compute_rows_digest` (`storage/readings/posts.py`) hashes the resolved ids.
- **Repeated:** 2 of 2, and 23 times in the load.
- **Script:** `repeated_post_after_qualification.py`

## 5. QR6: `site force-recovery` has no effect at a replica that is no longer the trainer (rank 3)

- **Class:** Outage.
- **Promises:** K10, K30.
- **Trigger:** A restored site without a serving neighbor is started and gets two replicas. The operator then follows the remedy of `recovering` at the first one.
- **Expected:** The site serves, as the command says.
- **Got:** 503 for as long as the script waits.
- **Control:** Without replicas it serves.
- **Cause:** `force_recovery` (`cli/run.py`) changes only that replica's store, and its stop has made another one the trainer.
- **Repeated:** 2 of 2.
- **Script:** `forced_recovery_at_replica.py`

## 6. QR4: A failover ends `readings_unverified` (rank 3)

- **Class:** A possible loss is no longer reported.
- **Promises:** K34.
- **Trigger:** A site with that report gets replicas, and its first one restarts.
- **Expected:** Only `site dismiss-loss`, at any replica, ends the report.
- **Got:** No replica has it. Before the failover, that command said at a follower that there was no report.
- **Control:** Without replicas, it outlasts a restart.
- **Cause:** `share_loss` (`replica/role.py`) commits only `lost-readings.json`.
- **Repeated:** 2 of 2. It was a lead of the tester `ledger`.
- **Script:** `replica_add_ends_unverified_report.py`

## 7. QR1: The new `site revoke-token` fails at replicas that still run 0.7.0 (rank 3)

- **Class:** A token cannot be revoked between the installation and the restart.
- **Promises:** K43, and step 4 of the changelog's upgrade.
- **Trigger:** The new release is installed over a running site with replicas.
- **Expected:** `site revoke-token` and `site rotate-token` still work.
- **Got:** Both fail with `ConnectionResetError`, and the token stays valid.
- **Control:** At a site without replicas, the token is revoked.
- **Cause:** `send_request` (`replica/control.py`) greets with wire version 5.
- **Repeated:** 2 of 2.
- **Script:** `revocation_fails_during_upgrade.py`

## What held

- `load_and_check.py` made 9 runs of 4 to 9 minutes on 4 busy cores, with over 200 drawn events, of which some did not apply to their site. Five began with 0.7.0, one of those restarted its replicas one at a time, and one run had 400 detectors per site.
  Two early runs had errors of the checker, which ended some of their lanes early. One of them also showed PS1, before its upgrade.
- `sent_values_under_commands.py`: none of 383 times that were sent repeatedly had two values, under 131 corrections, deletions, undos, kills, blocks and restores of one pool of four detectors.
- `abandoned_bulk_posts.py`: no abandoned post to 40 days replaced a later correction, and a key of 0.7.0 was recognized although such a post is now split.
- A key rotation cut no edge when the registrar was down during its 50 s.

## Promises checked

| Promises | Result | Evidence |
|---|---|---|
| B12, B14, S7, R4, S20, S21 | held | Step, origin and `latest_reading` of over 170,000 forecasts, also across upgrades, recoveries and restores |
| B13, S15, S16 | held | Their tags and modes |
| S6, R2, R6, R7, R10, R16, A24 | held | Over 2,000 exports at random replicas, each compared with a model |
| D1, D2, D17 | held, but for QR3 and QR5 | The same, with undos of changes of 0.7.0 after the first retention pass |
| S23, U5, U7, U16, U26, U30 | held, but for QR7 | Over 2,500 exports of revised and corrected readings, and retained messages |
| R8, R11, A8, V5 | held | Over 1,900 requests with added and revoked tokens |
| R1, R13, R15, R18, R19, R20, R25, R38 | held | Added, removed, absent, erased, rolled-back, recovered and serving-only replicas |
| K1, K4, K8, K9 | held, but for QR3 | Over 200 restores into running sites filled nothing. |
| K5, K10, K13, K15, K16, K29, K32 | held, but for QR6 and QR7 | Restores into new and rolled-back directories, and their printed remedies |
| K36, K40, K41 | held for 0.7.0 | Upgrades of one site at a time, with pulled sources and a registrar |
| M3, M8, M12, M14, M17, M18, M19, M22, M31, M54 | held | Cut edges were unused, and all edges returned after each event, with and without a policy. |
| M24 | broken | QR2 |
| V10, V11, V13, M27 | held | The captured embeddings |
| A27, A34 | held | The abandoned posts |
| K30, K34, K43 | broken | QR6, QR4, QR1 |
| C24, C52 | held | No traceback in over 7,900 commands |

## Leads

- A post that its client abandons can be dropped without a trace of its key. Its repetition then replaces a correction in between, which A26 does not except. It happened to 4 of 20 such posts at a follower.
- `replica recover` at an outdated replica has no restriction until its first poll, unlike a restore. While the registrar is down, it should send to a neighbor whose removal it has missed. Its changed card should also retire later detectors, as in QR2.
- A restored card that is published for another reason should revert later coordinates.
- A restore adds a backup's queued MQTT messages again. One whose value a later message of the same batch took back should then be stored.
- A restore into a site's directory brings back a `membership.toml` that `--stop-following` has deleted.
- Not tried: partitions, power losses, wrong clocks, relays, outbound-only replicas, static mirrors, HTTPS, and going back to 0.7.0.
