# Finds in the fixes of the worker, the edges and the restored card (since a865c073)

The tester is a model. The times were measured on six cores of a busy machine. Paths of code are relative to `src/splitcast/`.
All four finds are fixed. Each script reads its first port from `BASE_PORT`, and imports the support module of another tester's directory.

## QU4. A recovered replica sends embeddings to a removed member

- **Class:** Leak. Rank 2.
- **Promises:** B15, P6, and the wait for the first poll in docs/replicas.md.
- **Trigger:** A neighbor is removed while one replica is stopped. The other replicas are lost, and `replica recover` continues from that one while no URL of the revisions answers.
- **Expected:** The site has no recipient until its first poll, as 6a6107ef intends.
- **Got:** membership.toml has `is_restricted = true` and no listed fingerprint, but the site connects at once, and the removed member uses its embeddings.
- **Control:** A site that is restored from a backup from before the removal sends nothing.
- **Cause:** `apply_access_settings` (`ipc/reconfiguration.py`) selects the peers anew, without `restrict_peers`. A replica passes each configuration through it (`Replica.apply_committed_access`), so no restriction applies there.
  By the code, `worker/worker.py` does the same at any site during the preparation of a history, after a rejected configuration, and for a new block. The fix's test passed because every start is briefly `local_only`.
- **Repeated:** 4 of 4, one of them with the removal.
- **Script:** `recovered_replica.py`. It passes since 38a501b6.

## QU3. After a small change of detectors, a start serves nothing for 16 s

- **Class:** Outage, a regression of 73291bc0. Rank 2.
- **Promises:** L5 (a restarted site serves within 5 s).
- **Trigger:** Plain use. A stopped site of 1,800 detectors with 28 days of flows and speeds retires one detector in each of 6 blocks, and starts.
- **Expected:** The unchanged blocks are served after about 1.7 s, as at a plain start.
- **Got:** The first forecast came after 15.8 s. A start without any history file had no `null` after 9.5 s. At 750 detectors with `--qualify-ids`, the times were 12.1 and 5.5 s.
- **Control:** With 7 changed blocks, which are not derived, the first forecast came after 1.6 s, and the last `null` ended after 6.2 s.
- **Cause:** `_derive_first_blocks` (`worker/history_loader.py`) screens the blocks in turn on the main thread, before the first step and before the builders start.
- **Repeated:** 3 of 3, with different changes.
- **Script:** `derived_start_delays_site.py`. It passes since 75e6b3a2. With `CHANGE_COUNT=2` the site then still served only after 6.9 s. Since 74cb96cb it passes with 1 and 2. A hub still derives two blocks, which I did not measure.

## QU1. After an outage of commits, a large site serves the origin of its start again

- **Class:** Outdated answer, a regression of 413ada73. Rank 3.
- **Promises:** S21.
- **Trigger:** The followers' disks refuse writes at a site of 1,100 detectors, the trainer's worker is killed, and the disks recover after 40 s.
- **Expected:** The origin never goes backward.
- **Got:** All three replicas served an origin that was 30 s before the previous one, for 0.35 s.
- **Control:** No origin goes backward if the worker is kept, or without replicas.
- **Cause:** The pending step's forecast was prepared before the outage. `ForecastPublisher.publish` compares it only with its own publication, and the second engine's publisher was serving.
- **Repeated:** 3 times, two of them in `load_and_check.py 5 150 1100`.
- **Script:** `origin_returns_after_outage.py`. Both scripts pass since 75e6b3a2.

## QU2. A restored site publishes the backup's coordinates

- **Class:** Lost change, a remainder of QR2. Rank 3.
- **Promises:** That of QR2: a restore reverts no published change of the card.
- **Trigger:** After a backup, `site update --detectors` corrects the coordinates. The site is restored, and moves.
- **Expected:** The manifest keeps the corrected coordinates.
- **Got:** It has the backup's again, and nothing reports that.
- **Control:** The backup is made after the correction.
- **Cause:** `verify_revision` (`admin/signed_revisions.py`) compared only the ids.
- **Repeated:** It was run once before its fix.
- **Script:** `restored_card_cases.py coordinates`. It passes since 6a6107ef.

## Checked without a find

| What | How | Result |
|---|---|---|
| Forecasts while no step can be committed | `load_and_check.py`: refused writes, killed workers, pauses and restarts, with and without replicas, at 12 and 1,100 detectors | In 34,000 responses no step went backward, no tag was stale, and equal steps and readings gave equal local-only values. All confirmed readings were exported, but few posts succeed in these outages. |
| The byte budget | `benchmarks.hub_edges 300:0.02 partition 20:0.02 --neighbors 15 --budget 5000 --detectors 60 --duration 70`, with `slow_disk_shim.c` (commits of 0 to 1.2 s) | The peaks were 6,402 bytes in 1 s and 41,912 in 10 s. No violation of P2, P4, P6 or P7. The hub trained 7 to 8 batches a minute (KJ71). |
| Damaged history files | `damaged_files.py 440` and `800`: zeros, random bytes, truncation and deletion, each followed by a save | No unflagged wrong `typical`, and the site ended like a fresh start. At 800 detectors, random bytes and a truncation each ended the worker once, with no failed request. At 440 the worker's memory stayed at 300 to 310 MB, against about 100 MB at 800. |
| Derived blocks | 750 detectors with qualified ids, and with a changed list and a deletion, before 75e6b3a2 | The first forecasts had no `null`, and were within 8% of a fresh start's. |
| Late readings during a backfill | `late_readings_during_backfill.py`, and 30 random changes and faults of the tester `blocks` before d5800a4a | The site equaled a fresh start. |
| A stopped block | `stopped_block_values.py 3` and `96` | A block that lagged by a day was withheld, and sent again once it had caught up. At 45 minutes, a correction just before its window withheld its pools. |
| The restored card | `restored_card_cases.py stolen` | The enrollment was refused, with the remedy. |
| Upgrades | `held/past_after_restart.py` from a865c073, and `consent/rolling_upgrade.py` from 0.7.0 | Both passed. |

## Promises checked

- **Held:** S5, S6, S7, S14 and S15 (the tags against the site's step), S32, F60, F61.
- **Broken:** B15 and P6 (QU4), L5 (QU3), S21 (QU1).

## Leads

- When a block's window moves, the expected channels of a sent time change by up to 0.28. I saw that only at the time of day that had left the window, on the other day of its type. All members change together,
  but if only one of them had a reading then, the difference would be that detector's. The digests do not cover it. I did not try that, nor a865c073.
- `_derive_candidates` let a block that is derived from a damaged one lose its flag. 74cb96cb fixes that; I only read it.
- At the upgrade from a865c073, the digests of the two oldest days are not compared, so a correction of the second one while the site is stopped is missed.
- A second outage of commits that begins with a new worker, just after the first step that ends an outage, finds a committed step that is not the served one, and so renews no forecast.
- `spawn_program` starts a thread first, which takes the last free slot under a limit of processes.

## What I read

I read the changes since a865c073 of `worker/`, `engine/`, `protocol/`, `transport/`, `admin/`, `system/spawn.py` and `model/{sent_readings,reading_digests,encoder_inputs}.py`, up to 38a501b6.
I did not read the changes of the tests, of screening, or of the sources and stores.
