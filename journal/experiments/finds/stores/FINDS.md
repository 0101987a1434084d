# Finds in the stores, restores and replicas

These are in the fixes of family DR that followed release 0.7.0 (17aebb9c). Each script runs the unchanged `splitcast` from PATH, takes its ports from `BASE_PORT`,
exits with 1 while its bug shows, and passes with `--control`. Paths of code are relative to `src/splitcast/`. Two scripts need root, and two a C compiler for `clock_shim.c`.
On 77c9ddc0, only the scripts of QF6 and QF7 still show their bugs.

## 1. QF3: A post of expired readings gets 200, and they stay expired

- **Class:** Confirmed data lost; a regression. Rank 2.
- **Promises:** Readings that a post adds when they are over 7 days old never expire (docs/stored-readings.md).
- **Trigger:** After a gap in the feed, expired readings stay on the disk for up to 30 days, while `site export` omits them. The operator posts them again.
- **Expected:** They are exported and kept, as in 0.7.0 (`--old`) and after `site import`.
- **Got:** The export has 0 of 4,320.
- **Control:** Other values are posted.
- **Cause (read):** `exempt_layers` (`storage/readings/chunk_write.py`) takes them for a repetition.
- **Repeated:** 2 of 2.
- **Script:** `reposted_readings_expire.py`

## 2. QF4: `site finalize` and `site delete` fail when the store has filled its disk

- **Class:** A documented remedy fails, and posts stay refused. Rank 2.
- **Promises:** "To free space at once, run `site finalize`" (docs/stored-readings.md).
- **Trigger:** A revising feed of 3,000 detectors runs until it gets 507.
- **Expected:** The command frees the replaced values.
- **Got:** All four commands end with ENOSPC, and 99 of 100 further posts fail. At 200 detectors it worked.
- **Control:** The disk is enlarged first.
- **Cause (read):** The map is larger than the file system, so `require_capacity` never refuses a post. A finalization rewrites a whole chunk, which needs more than a post's appendix.
- **Repeated:** 2 of 2.
- **Script:** `finalize_fails_on_full_disk.py`

## 3. QF6: `site finalize` is refused when the disks of all replicas are full

- **Class, promises, expected and control:** As in QF4. Rank 2.
- **Trigger:** The same feed at three replicas of 2,000 detectors, whose disks have the same free space.
- **Got:** "nothing was changed, because replica r1 cannot catch up", with ENOSPC in `state/replication`.
- **Cause (read):** The command needs entries in the log, which gets its reserve only for an engine's first step.
- **Repeated:** 2 of 2, before and after the fix of QF4.
- **Script:** `finalize_fails_at_full_replicas.py`

## 4. QF1: `site finalize` frees nothing of a large post or an interrupted import

- **Class:** A documented remedy has no effect, and deleted values stay in backups. Rank 2.
- **Promises:** `site finalize` ends the undo period of the changes, and frees their space (docs/stored-readings.md).
- **Trigger:** A post of over 2,880 rows is deleted, or an interrupted import is undone. Then `site finalize` runs.
- **Expected:** The store in a backup is nearly empty.
- **Got:** It keeps 1.70 of 1.71 MB, and 1.8 of 3.2 MB.
- **Control:** An import that completes.
- **Cause (read):** `finalize_changes` (`cli/changes.py`) omits unlisted and unfinished changes.
- **Repeated:** 2 of 2 each.
- **Script:** `finalize_keeps_space.py`

## 5. QF2: After restores of two backups, an undone import is back without a report

- **Class:** Wrong stored values. Rank 3.
- **Promises:** K15.
- **Trigger:** A wrong import, a backup, an undo, `site finalize` and a second backup. The store is lost, the feed resumes, and both backups are restored, the older first.
- **Expected:** The second restore reports the undone readings.
- **Got:** It exits with 0, and 720 undone readings are stored.
- **Control:** No `site finalize`.
- **Cause (read):** `_find_undone_fills` (`storage/backup/restoration.py`) needs the undone layers, which a finalization deletes.
- **Repeated:** 2 of 2.
- **Script:** `newer_backup_keeps_undone_import.py`

## 6. QF5: One flipped bit reverts the corrections of a large import

- **Class:** Confirmed data lost, with a report of the period; a regression. Rank 3.
- **Promises:** K18 holds as written. 0.7.0 lost nothing here.
- **Trigger:** After a backup, an import overwrites 30 of 60 detectors. A bit of the chunk flips, and the operator restores with `--accept-loss`.
- **Expected:** The corrections stay.
- **Got:** All 960 have the replaced value again.
- **Control:** Release 0.7.0.
- **Cause (read):** `_may_refer_to_chunk` (`storage/readings/records.py`) lets a correction of an eighth of a chunk refer to the chunk's values.
- **Repeated:** 2 of 2.
- **Script:** `corrupt_chunk_reverts_import.py`

## 7. QF7: QF2 remains for the readings that an undone post has added

- **Class, promises, expected and control:** As in QF2. Rank 3.
- **Trigger:** As in QF2, with a post that overwrites one reading and adds 360.
- **Got:** The second restore reports the overwritten reading, but none of the 360, which stay stored.
- **Cause (read):** `fill_gaps` (`storage/backup/restoration.py`) records no revisions in `restored_ids`.
- **Repeated:** 2 of 2.
- **Script:** `newer_backup_keeps_undone_post.py`

## What held

- **`load_and_check.py`** (K36, K40, K41) upgrades three replicas of 0.7.0 with a random store, one of them lagging. Undos and redos then run beside retention passes, kills, erased stores and flipped bits. 
  In 4 of 6 runs, all exports equaled those of a copy under 0.7.0. In the others, one replica's export did not within 40 s of flipped bits, which is the sixth lead. No wrong value was identified.
- **The load of the tester `quorum`** (110 s, 300 detectors; three erased disks, a power loss during a snapshot, kills and pauses): no violation in 677 confirmed posts, 32 imports and 2,918 forecasts.
- **`site import` of expired readings** that were still on the disk made them stay.
- **Backups after a lost store and `site dismiss-loss`** (K34) reported no loss, before and after a restore.

## Leads

- After a deletion, a backup, its undo and a second backup, restoring the older one first keeps the newer from filling those readings. They are reported in `deleted-in-store.csv` (seen once).
- Finalizing 2,445 posts of one chunk at 8,000 detectors held a live post for 3.2 s (seen once). The command also loads all changes into memory, 13 million at the documented hub.
- The sender of a snapshot holds one read transaction throughout, so its file should grow by all pages that are written meanwhile.
- A repeated `site undo --since` that was interrupted should print a redo that omits the first attempt's posts.
- A replica does not learn of a corrupt record that only `site export` has read. Its exports failed for 40 s, until a finalization read that record (seen once).
  In one more run, with `site doctor` after each failed export, the wait also timed out, and `site finalize` then got "the replicas are too slow". Its logs were not kept, and two reruns of that seed passed.
- Not tried: slow links, wrong clocks at replicas, pulled sources, and 20,000 detectors.

The last commit of main that I read is 77c9ddc0. I did not read `storage/readings/pulled.py` and `source_state.py`, which belong to family PS, nor the changes of the tests.
