# Finds in the fixes of ambiguous inputs of pulled sources (PS)

The finder is the independent tester `feeds`, a model. Each script runs the unchanged programs, exits with 1 while its bug shows, and passes with `--control`.
Each find showed in at least two runs on the sources' code of 7dac5e44, and each control passed. All are fixed, and their notes in `journal/bugs/` have the fixes.
Paths of code are relative to `src/splitcast/`.

## QL1. An error text becomes a feed's usual end page

- **Class:** Silent loss, rank 2, a regression of 8ab4e466. It passes at a649edff and with 0.7.0. **Promise:** U16.
- **Trigger:** A paged CSV feed answers four requests with "Database timeout" and the status 200, from the page after a window's last one.
- **Expected:** 1,530 readings. **Got:** 987 are missing, and no problem remains. **Control:** The status is 503.
- **Cause:** `_find_next_url` (`sources/http_pages.py`) saves any page after a shorter one as the usual end. That text then closes the next windows.
- **Script:** `error_texts.py check_error_after_short_page`

## QL2. An error of all deep pages ends a backlog

- **Class:** Silent loss, rank 2, a regression of 8ab4e466. It passes at a649edff, and shows with 0.7.0. **Promise:** U16.
- **Trigger:** The site restarts after 8 hours. The feed answers each page after the 15th with an error text and the status 200.
- **Expected:** 1,530 readings. **Got:** 449 are missing, without a problem. **Control:** The status is 503.
- **Cause:** A new process knows no end text, and the error passes the three requests of `_is_end_text`.
- **Script:** `error_texts.py check_error_of_deep_pages`

## QL3. The lane history rejects a backlog

- **Class:** Reported loss, rank 2, a regression of 8ab4e466. It passes with 0.7.0. **Promises:** U26, and "Lanes and classes" in docs/mappings.md.
- **Trigger:** With `lane_count = "all"`, a lane is absent for 6 hours. Those files come after a newer one with all lanes.
- **Expected:** The 300 readings after the first hour. **Got:** None. **Control:** The files come in order.
- **Cause:** `record_readings` (`ingest/samples/lane_history.py`) extends a number of lanes over any gap.
- **Script:** `directory_files.py check_lanes_in_backlog`

## QL4. The lane history rejects speeds that come apart from the flows

- **Class:** Reported loss, rank 3, a regression of 8ab4e466. It passes with 0.7.0. **Promise:** U26.
- **Trigger:** One file has the flows of three lanes, and another the speeds of two.
- **Expected:** 10 speeds. **Got:** None. **Control:** Three lanes have speeds.
- **Cause:** The history has one number for all quantities.
- **Script:** `directory_files.py check_quantities_in_separate_files`

## QL5. The zeros of a replaced template are stored

- **Class:** Wrong readings, rank 3, a regression of 8ab4e466. It passes with 0.7.0. **Promises:** U28, and "Rows that wait" in docs/sources.md.
- **Trigger:** The file of the next quarter hour has only zeros. An upload with one reading replaces it, and the feed stops.
- **Expected:** No zero. **Got:** 13. **Control:** The first file is absent.
- **Cause:** `add_file` (`sources/waiting_files.py`) holds the zeros, which outlive their file.
- **Script:** `directory_files.py check_replaced_template`

## QL6. The messages that a broker drops are not reported

- **Class:** Missing warning for a loss, rank 3. It shows at a649edff and with 0.7.0. **Promise:** U30 excludes a full queue, but docs/sources.md says that `source_behind` reports a growing one.
- **Trigger:** The site is paused while 1,500 messages reach a Mosquitto with its default queue.
- **Expected:** A problem. **Got:** 480 readings are missing, without one. **Control:** The queue has no limit.
- **Cause:** `source_behind` needs a backlog of 30 s, and the queue can be full much sooner.
- **Script:** `broker_overflow.py check_report`

This explains the unsteady script of PS21, `sources/mqtt_backlog_at_large_site.py`. Its readings are lost, not late: a failing run had 19,952 of 20,000, no more in the next 30 s, and the drop in the broker's log.
On two cores without other work it stored all. Its writes then took 0.2 to 1 s, and the queue lasts 1.5 s.
Beside three busy loops on those cores, on a saturated machine, a write took up to 19 s, and up to 15 s at a649edff, in one run each. Neither stored a whole minute. The fixed code reported 34,476 dropped messages, and a649edff no problem.

## QL7. A dropped retained message replaces its revision

- **Class:** Wrong reading, rank 3, a regression of 8ab4e466. It passes at a649edff, and shows with 0.7.0. **Promise:** U7.
- **Trigger:** The broker drops a retained message with the flow 10, as in QL6. A message that is not retained revises it to 11, and the site restarts.
- **Expected:** 11. **Got:** 10. **Control:** The queue has no limit.
- **Cause:** `_convert_packet` (`sources/mqtt_source.py`) takes a retained message without a digest for a new one.
- **Script:** `broker_overflow.py check_dropped_retained_message`

## The changed tests

- `test_text_ends_the_csv_pages_unless_it_is_an_error` also checks the stored readings and four kinds of error, so it is stricter than the expected failure that it replaced, except in two ways.
  It has no title row, which `test_text_ends_a_single_page_that_has_a_title_row` now adds. And its server answers the page after the text, so a feed that refuses that page still gets `source_malformed` after a full or single page.
- The tests of QJ6, QC1 and QC8 keep their former cases and assertions. That of QJ6 has five empty bodies in place of one.

## Checked without a find

- U7, U16, U28 and U30 at three replicas, with all seven fixes: `tables/load_and_check.py` (1,728 readings, partitions and a kill) and `pulls/load_and_check.py` (16,110 readings, kills, pauses and restores), once each with the seed 7.
- `pulls/upgrade_of_sources.py`, from 0.7.0 and from a649edff.
- QC1 at a running 0.7.0: three edits are refused, a revocation takes effect, and a backup succeeds. All work at a running a649edff, and after the upgrade.
- A feed that lags by 2 hours and ends its pages with an empty body, a header or a text, in process only. An empty body delayed up to 3 readings after a restart.
- QC8's comparison raises the CPU time of a restore with 2.9 million different readings from 0.18 s to 0.24 and 0.27 s, in two runs on a busy machine. QC8, QF7 and QB13 were otherwise only read.

## Leads

- A source's write of a few hundred readings at 20,000 detectors was about 40 times slower on saturated CPUs (QL6). Its cause was not examined.
- A CSV feed without pages that answers an empty window with a text keeps that gap open, with `source_malformed`. If it also lags by more than the overlap, its readings were over an hour late in process. The error is the documented rule.
- A feed that omits the classes without vehicles needs `absent_lanes = "zero"` since KJ19's fix, which `--lane-column` cannot state.
- After a restart, a directory's held copies are no longer linked to their files. Their expiry may then report `source_dropped` although the file is there.
- A filter that returns to an earlier value does not count as a change for retained messages.
- A restore's change now has up to 50,000 spans of revisions. Its cost for `site changes` was not measured.

The last commit of main that was read is 7dac5e44, which was also the last one to change these directories up to de7501c3. Every changed line of `sources/`, `ingest/`, `storage/backup/`, `storage/readings/`, `admin/` and `cli/` since a649edff was read.
