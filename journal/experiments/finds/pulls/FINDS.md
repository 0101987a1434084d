# Finds in the fixes of pulled sources and mappings (PS, QB)

The finder is the independent tester `pulls`, a model. Each script runs the unchanged programs, exits with 1 while its bug shows, and passes with `--control`.
The upgrade script needs `FORMER_BIN`, the directory of the programs of 0.7.0. Paths of code are relative to `src/splitcast/`, and the causes come from reading.

QE1 to QE12 showed at c3fa0f5b, and **none of them shows with 0.7.0**. All their scripts pass with the fix 84b28571. QE13 to QE15 are finds in that fix.
Each showed in at least 2 of 2 runs, and each control passed. At e571398c only QE15 still shows: the first part is stored at its time, and the second then counts as padding.
The notes in `journal/bugs/` have the present states.

## QE1. A reply with a row limit closes its gap

- **Class:** Silent loss, rank 1. **Promises:** U16.
- **Trigger:** A `{{since}}` feed sends its oldest 600 rows. After an outage of 8 hours, its first reply is a 503.
- **Expected:** 1,530 readings. **Got:** 747 are missing, without a problem. **Control:** No 503.
- **Cause:** `_iterate_window` (`sources/catch_up.py`) finishes a window after one reply.
- **Script:** `gap_closed_unfilled.py`

## QE2. An error text with the status 200 closes the gap of a CSV feed

- **Class:** Silent loss, rank 1. **Promises:** U16.
- **Trigger:** The request for the gap gets "Database timeout".
- **Expected:** Another request. **Got:** 1,257 readings are missing, without a problem. **Control:** The status 503.
- **Cause:** The text counts as a header without rows, in which `_check_page` (`sources/http_pages.py`) finds no names.
- **Script:** `gap_closed_unfilled.py`

## QE5. The upgrade shifts the times of a mapping with a literal `Z`

- **Class:** Wrong readings and a lost correction, rank 1. **Promises:** U7, U39.
- **Trigger:** The publisher writes `Z` after local times, and the mapping has `time_zone`. The site is upgraded.
- **Expected:** No change. **Got:** 480 wrong readings, one of them over a correction. **Control:** A restart of 0.7.0.
- **Cause:** The fix of QB15 (`ingest/formats/mapped_times.py`) ignores the stated zone, and the directory is read again.
- **Script:** `upgrade_of_sources.py`

## QE11. A restore replays queued MQTT messages over revisions and corrections

- **Class:** Lost corrections, rank 1. **Promises:** U7.
- **Trigger:** A backup during a burst, its later restore with `--readings-only`, and the source's next start.
- **Expected:** No change. **Got:** 1,623 and 1,947 of 4,000 readings have their old value. **Control:** A backup after the burst.
- **Cause:** `take_messages` (`sources/mqtt_records.py`) joins the restored messages and a live one, whose source time they all get.
- **Script:** `restore_replays_queued_messages.py`

## Rank 2

| Id | Promise | Trigger and result | Control | Cause | Script |
|---|---|---|---|---|---|
| QE3 | U14, U16 | The operator adds `{{since}}` to a source after an outage. The gap is never requested. | It had `{{since}}` before. | `read_saved_source` takes the minimum with a progress of 0. | `gap_closed_unfilled.py` |
| QE4 | U26 | After the upgrade, a new file with readings older than `retention_days` is silently ignored, although nothing has expired. | No upgrade | `_derive_state` begins the expired span at 0. | `upgrade_of_sources.py` |
| QE6 | U26 | A day's file has 0 for the minutes to come. Each is stored when the clock reaches it, without a new upload. | No such rows | Every future row waits. | `stored_values_differ_from_feed.py` |
| QE7 | U7 | The store has gone back to before a revision, and a newer backup is restored. The feed's revision is never stored. | No restore | The backup's memory replaces the store's, but its reading does not. | `stored_values_differ_from_feed.py` |
| QE8 | U40 | Ranges of 58 s with `period = 60` are all rejected. | 60 s | The fix of PS12 allows 1 s. | `mapped_files_refused.py` |
| QE9 | U47 | With `absent_lanes = "zero"`, a row "Total" rejects all 1,440 readings of its detector. | No such row | The fix of QB14 marks the whole detector. | `mapped_files_refused.py` |
| QE10 | U51 | `lane_count = "count(../lane)"` with `//lane` refuses a document of over 1,000,000 elements. | A number | The fix of QB9 turns off the blocks. | `mapped_files_refused.py` |
| QE12 | I13 | With `header_rows = 2` and the detector's id as title, every row counts as a header. | Another title | The fix of QB4 compares with the title's only word. | `mapped_files_refused.py` |
| QE13 | U19 | The title row of a paged CSV feed has the page number. Its empty last page counts as an error, so nothing is ever stored. 0.7.0 stores it. | A constant title | `_iterate_rows` takes the page's names from its first header row. | `second_fixes.py` |
| QE14 | U7, U28 | An older file arrives after a rewritten one has repeated a value. The older value is stored, and a restart replaces a correction, as in PS15. | The newer file has another name. | `_read_file` records no repetitions for a name that it has read. | `second_fixes.py` |
| QE15 | U30 | The feed's clock is up to 2 minutes ahead. A message with both halves of an empty minute is acknowledged and dropped. | Counts above 0 | `FutureRows` takes zeros at two times for padding. | `second_fixes.py` |

# What held

These ran at c3fa0f5b, unless another commit is named.

- **Three replicas under faults** (U5, U7, U16, U17, U26, U30). `load_and_check.py` pulls 30-second parts from a paged `{{since}}` URL, a directory and MQTT bursts.
  In 2 runs with 10 kills, 6 pauses, 10 outages, 4 backups and 3 restores, all replicas had exactly the 47,700 expected readings, 3,900 of them corrections.
  A third run, after 84b28571, had 17 faults and backups, and all 23,490 readings were right.
- **An upgrade of three replicas** with all three transports, revisions, corrections, a deletion and a retained message changed no reading, nor did the restore of a backup of 0.7.0 (`upgrade_of_sources.py`, also at 84b28571).
- **Retention at three replicas** (U9). No feed brought back an expired reading after a restore and a restart of each replica (`retention_at_replicas.py`, one run, whose control was not run).
- In process, 2,600 small batches of messages gave the same values as their single messages, except for separate records of flow and speed, and one with a changing `lane_count`.

# Leads

- A feed with a rate limit may refuse each request for a gap, since that directly follows a live poll.
- A gap that a feed no longer has, and refuses, is requested and reported for ever. No command removes it.
- An empty body with the status 200 closes the gap of a CSV mapping. So does an error page if `detector` is a constant or `_row[0]`.
- Since e571398c, an error page counts as the end if it follows a shorter page. A feed whose pages vary in length may thus lose the later ones.
- At an upgrade, a source whose backfill crosses the limit of retention probably still ignores older files (QE4).
- A mapped CSV file splits a valid quoted cell of two lines if the second has a time of day and enough commas. This was seen once.
- A file that grows all day (500 detectors, 1,200 minutes) causes 42 MB of writes per upload on three replicas, against 7 MB in 0.7.0. docs/sources.md mentions this cost.
- After a changed topic filter, the old topic's queue is read with the new mapping.
- Not tried: DATEX II, 20,000 detectors, partitions, clock steps, replicas of different releases, and the shipped mappings against their publishers' schemas.

The last commit of main that was read is e571398c. The changed tests were mostly not read, nor were the changes of `storage/` that belong to other families.
