# Finds in the fixes of membership and privacy (family MB)

All were found on 960a3695, or on ac5bbcf5 (QH7, QH8), with real processes. **All are fixed:** each script passes on 9517a433.
Every script needs `BASE_PORT`, and passes with `--control`. Paths of code are relative to `src/splitcast/`.

## QH2. A correction without digests gives past times a second value (rank 1)

- **Class:** Leak. **Promises:** M27, and "One value per time" in docs/privacy.md.
- **Trigger:** A site's only neighbor is disconnected, the site corrects one detector, and the neighbor is connected again. Or the correction is imported while the site is stopped for its upgrade from 0.7.0 (`--upgrade`).
- **Expected:** The pool is withheld for those times.
- **Got:** 24 of 27 and 25 of 28 times had a second value on the wire, and 24 of 25 after the upgrade. The differences had a correlation of 0.99 with that detector's correction.
- **Control:** While connected, 0 of 25 times were sent again. After an upgrade without a correction, 23 of 23 were equal.
- **Cause:** The ledger kept the pools of detectors that are in no chunk, but not their digests. Without any table, `model/sent_readings.py` trusted all pools.
- **Repeated:** 2 of 2, and 1 of 1 with the upgrade. **Script:** `correction_without_digests.py`

## QH6. A correction changes the times before it, which are still sent (rank 2)

- **Class:** Leak. **Promises:** as QH2.
- **Trigger:** The last 3 of 13 days of one detector are doubled or halved.
- **Expected:** An earlier time has its first value, or is withheld.
- **Got:** The learned channels of 3 of 18 and 2 of 18 earlier times moved by a level or more. The encoder was frozen and the simulated faults were off, since these channels otherwise vary anyway. I did not show that the difference reveals readings.
- **Control:** 0 of 17 after an import of the same readings.
- **Cause:** All inputs are relative to the detector's mean and percentile over the whole window (`model/features.py`).
- **Repeated:** 2 of 2. **Script:** `correction_changes_earlier_times.py`

## QH7. A restored registrar undoes a removal that site.toml lacks (rank 2)

- **Class:** Leak. **Promises:** M12, and "A site remembers the removals that it has applied" in docs/membership.md.
- **Trigger:** A member is removed while a neighbor's `site.toml` has a typing error. The registrar is restored from an earlier copy. The neighbor has no policy.
- **Expected:** The removed member gets nothing. **Got:** It used 10 or 11 embeddings in 5 s, also after the repair of the file.
- **Control:** None with a valid `site.toml`.
- **Cause:** The approval stayed in `site.toml`, and each file replaced the restriction (`admin/signed_revisions.py`).
- **Repeated:** 2 of 2. **Script:** `restriction_forgets_removal.py`

## QH8. A stolen key enrolls again once its holder has rotated it (rank 2)

- **Class:** Leak. **Promises:** M54, and "a revoked key never does" in docs/membership.md.
- **Trigger:** A copy of a site rotates its key. After `region revoke`, the operator enrolls without `rotate-certificate --stolen`.
- **Expected:** A refusal. **Got:** The enrollment succeeds, and a neighbor's policy approves the stolen key.
- **Control:** It is refused if the copy has not rotated.
- **Cause:** `cli/membership.py` recorded only the listed certificates.
- **Repeated:** 2 of 2. **Script:** `rotated_stolen_key_enrolls.py`

## QH1. A restored registrar never gets a site's later detectors (rank 2)

- **Class:** Outage of membership changes. **Promises:** M12, and step 4 of "Back up and restore a registrar".
- **Trigger:** A site adds a detector after the maintainer's backup, and the registrar is restored by the manual.
- **Expected:** The site sends its card again. **Got:** It reports `manifest_refused`, sends no card, and applies no new neighbor.
- **Control:** A changed address is sent again.
- **Cause:** `review_manifest` raised before `_compare_card` ran.
- **Repeated:** 2 of 2. **Script:** `restored_registrar_lacks_detectors.py`

## QH3. A token whose whole setting is deleted keeps working (rank 2)

- **Class:** Access after a revocation. **Promises:** a token that an invalid `site.toml` lacks is revoked (the fix of MB8).
- **Trigger:** The operator deletes the setting `read_tokens`, which also makes the file invalid.
- **Expected:** 401. **Got:** 200.
- **Control:** 401 with an empty list beside a typing error.
- **Cause:** `settings/revocations.py` filtered only the settings that the text names.
- **Repeated:** 2 of 2. **Script:** `invalid_settings_keep_token.py`

## QH4. A missed rotation ends the policy for that neighbor (rank 3)

- **Class:** Lost edge. **Promises:** the policy `--accept-neighbors` (M1).
- **Trigger:** A site is restored from before a neighbor's rotation, and joins with `--accept-neighbors`, as the restore advises.
- **Expected:** The neighbor is approved. **Got:** The join fails, and asks for consent.
- **Control:** It is approved without the rotation.
- **Cause:** The site recorded a withdrawal of the neighbor's id, which no publisher states.
- **Repeated:** 2 of 2. **Script:** `missed_rotation_ends_policy.py`

## QH5. A mirror's file from before a restore replaces a newer one (rank 3)

- **Class:** Outdated manifest. **Promises:** M36.
- **Trigger:** A site has not seen the last file of a lost registrar, which a mirror still has. It applies the restored registrar's file first.
- **Expected:** It keeps that file. **Got:** It applies the mirror's, approves a site that the manifest lacks, and refuses the registrar's file as older.
- **Control:** It keeps the registrar's file if it has seen the mirror's before.
- **Cause:** `FileVersion.is_superseded` accepted any higher revision.
- **Repeated:** 2 of 2. **Script:** `outdated_mirror_outranks_restore.py`

# What held

- `rolling_upgrade.py` (`OLD_BIN` has the programs of 0.7.0): three sites, one with three replicas, were upgraded in the order registrar, b, a, c. Mixed edges carried embeddings in both directions.
  A disconnection and a connection applied after each step, and so did a rotation beside two old sites and one at the replicated site (M12).
  Since the fix of QH2, an upgraded site withholds its pools until the next interval. One run failed on its timeout of 40 s for that, which is now 100 s.
- After the fix of QH2, a disconnection without a correction withholds nothing: 28 of 28 times were sent again, with the same value.
- The replicas of one site must upgrade together. A new command at an old replica fails with "the connection was closed", which does not name the cause.

# Changed checks

- The P6 inspector's Hello (53385b0d) is as strict as before. It admits one more bit, which adds no field, and a new test refuses the others.
- `test_signed_membership.py` skips the new hold, so its rotation has the timing that it had. `test_update_rate.py` measures one set later, with the same assertions. `test_pool_invariant.py` changes only a signature.
- `test_blocks.py` turns the hold off, and `test_disclosure.py` bypasses it in two tests. They test what they did before, and `test_sent_values.py` tests the hold.
- `test_site_failures.py` waits for a connection instead of a joint forecast after an empty disk, and `test_replicated_loss.py` reads a neighbor's step from the status. Empty embeddings are no longer used, and the assertions on steps and losses are unchanged.
- The adapted `replaced_site_sends_second_pool.py` is as strict: it judges the wire, and still needs 20 sample times. The adapted `restore_revives_policy.py` only adds a history.
  But it and `restore_loses_block.py` count embeddings that a forecast uses, and a restored site's are now empty, and so unused, for up to an interval. Their waits of 30 and 25 s could therefore pass with the bug.
  Both also passed, once each, with a wait of 75 s and a check of the approvals in `site.toml`.

# Leads

- A replay region that upgrades from 0.7.0 should have no joint forecast until new readings arrive. `verification.upgrade` was not run.
- After a return from a restored registrar to the original one, sites should refuse its files until they change or are renewed.
- Two running copies of one site with different cards should send them in turn, with a new revision each time.
- A kill just after a late neighbor's first answer, before the next saved step, should withhold the whole past without need (`unanswered_steps`).
- A large site prepares a batch over several steps. A correction meanwhile may give a new pool stale inputs, and later a second value.
- A linked `site.toml` whose target is in a read-only directory should block the site's key switch and its neighbors' rotations.
- Not run: relays, hubs, IPv6, fractional step periods between releases, read-only directories, and a load test with random faults.

The last commit of main that I read is dd8e58e8. I did not read `engine/publisher.py`, `engine/report.py`, the middle of the changes to `admin/signed_revisions.py` in 193a7066, or most of the new tests in tests/membership/.
