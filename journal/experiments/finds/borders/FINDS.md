# Finds at the borders of sources, imports and clients

The independent tester `borders`, a model, found these at a865c073, unless a find names another commit. Paths of code are relative to `src/splitcast/`.
Each script runs the unchanged programs, exits with 1 while its bug shows, and passes with `--control`. Each find showed in at least two runs. `journal/bugs/` has their states.
QP7 and QP8 are now refused with a remedy, which their scripts accept. `corrected_lanes.py check_replaced_file` still exits with 1: QP13's fix keeps that rejection, and its remedy, `--lane-count 2`, worked.

## QP1. A gap is never filled at a feed that limits its ranges

- **Class:** Reported loss, rank 1. **Promises:** U16.
- **Trigger:** A feed with `{{since}}` and `{{now}}` answers 400 or 504 to a range of over 6 hours. The site was down for 30 hours.
- **Expected:** 5,490 readings. **Got:** Ranges of 2, 3 and 5 hours succeed, and all later ones have 8 or more. 3,963 readings stay missing. **Control:** No limit.
- **Cause:** `CatchUp` (`sources/catch_up.py`) doubles its window after a quick reply, and halves it only after its own limits of time and size.
- **Script:** `gap_limits.py check_refused_range check_gateway_timeout`

## QP2. A reply with only the newest rows closes a gap

- **Class:** Silent loss, rank 1. **Promises:** U16.
- **Trigger:** The feed sends its newest 1,000 rows of a range, or sorts them by detector. The site was down for 8 hours.
- **Expected:** 1,530 readings. **Got:** 440 or 419 are missing, without a problem. **Control:** The oldest 1,000 rows.
- **Cause:** `record_live_poll` moves the position to the reply's newest reading. QE1's fix covers only a missing end.
- **Script:** `gap_limits.py check_newest_rows check_rows_by_detector`

## QP10. An error with the feed's usual keys closes a gap

- **Class:** Silent loss, rank 1. **Promises:** U16, and the rule on last pages in docs/sources.md.
- **Trigger:** Each reply has the keys `code`, `message` and `readings`. One window gets the status 200 with `"code": 500` and `"readings": null`.
- **Expected:** Another request. **Got:** 537 of 1,530 readings are missing, without a problem. **Control:** The error has one further key.
- **Cause:** `_check_page` (`sources/http_pages.py`) accepts a page without a list of records if it knows all of its keys.
- **Script:** `gap_limits.py check_error_envelope`

## QP14. A padded table with end times lacks its last hour

- **Class:** Loss, rank 1, in the first fix of PS28. a865c073 passes. **Promises:** U26, U37.
- **Trigger:** A file or a URL fills the rest of its day with zeros, and its mapping has `time_position = "end"`.
- **Expected:** 180 readings. **Got:** The last 59 are rejected as `future`. **Control:** Start times.
- **Cause:** `SampleSet._keep_samples` applies `max_end` while the timestamp is still the end. The last complete row then counts as future traffic, with a start that is an hour early.
- **Script:** `padded_end_times.py`

## Rank 2

| Id | Promises | Trigger | Got | Control | Cause | Script |
|---|---|---|---|---|---|---|
| QP3 | QL6's report | The site is down for 14 hours of one message per detector and minute, at 50 detectors. | 41,000 of 42,000 readings are lost without `source_dropped`. | 10 hours are reported. | `DropDetector` takes a jump of over 32,767 ids for a step back. | `unreported_drops.py check_long_outage` |
| QP4 | U4, U30 | Mosquitto restarts without persistence after 10 s, and the publisher sends its backlog. | 250 of 250 readings are lost without a problem. | Persistence | The source waits up to 30 s to connect, and ignores `session_present`. | `unreported_drops.py check_lost_session` |
| QP5 | I22 | A table has the columns `Date,Time,AM/PM`. | 120 of 240 readings are stored 12 hours early. | PM in the time's cell | The column is only listed as ignored. | `ignored_inputs.py check_meridiem_column` |
| QP6 | A43 covers only threads | A client that has made a request is inherited by four forked processes. | About 200 of 800 calls return another process's detectors. | A client per process | They share its idle socket. | `forked_client.py` |
| QP7 | I24, O4 | `region create --speed-unit mph` has no `--readings`. | The region has km/h, so a mile at 60 mph takes 96.6 s. | `speed_unit` in region.toml | The option describes only that file, and is ignored without it. | `ignored_inputs.py check_speed_unit_option` |
| QP8 | U19 | With `{{page}}`, `records` has a filter that no record of page 2 passes. | 3 of 5 detectors are never stored, without a problem. | The condition in `where` | `_find_next_url` counts the records after the filter. | `filtered_pages.py` |
| QP9 | U7, U28 | A directory's UTC files were read as Europe/Berlin, and the operator sets `--time-zone UTC`. | 300 of 360 readings keep the wrong value, without a problem. | The opposite shift | Each reading has the source time of a later file. | `corrected_time_zone.py` |
| QP13 | I31, U28, D1 | With `--lane-count all`, an input has a total as a third lane, and is then replaced by one without it. | All its rows are `incomplete`. A directory keeps the doubled flows. Since KJ19's fix, an import is also rejected after `site undo`. | A wrong value instead | `LaneHistory` never lowers the count of times that it has recorded. | `corrected_lanes.py` |
| QP15 | U16 | QP10's error is XML, after QP10's fix. | 537 of 1,530 readings are missing, without a problem. | One further element | XML has no list of records, so the error equals an empty reply but for its texts. | `gap_limits.py check_xml_error_envelope` |

## Rank 3

| Id | Promises | What happens | Cause | Script |
|---|---|---|---|---|
| QP11 | U37 | `time_position = "within"` stores 07:00:59.999 in the minute from 07:01. | The time is rounded before `convert_time` takes its period. | `minor_cases.py check_last_millisecond` |
| QP12 | U25 | A secret with a space goes to another port if a redirect spells that space as `+`. | `Credentials.contains_secret` decodes only percent signs. | `minor_cases.py check_secret_with_space` |

## Checked without a find

- `load_and_check.py` made six runs of 300 to 330 s with 57 faults: kills of one or all replicas, pauses, one-way cuts, and partitions of 100 s from the feeds or without a majority.
  It pulled `mqtts://` with retained messages, a paged `{{since}}` feed through a CONNECT proxy, and a directory. All three exports equaled the 39,750 readings and 3,480 corrections. Two runs had the change to MQTT 5.
- `splitcast feed` replayed 3,600 readings into three replicas during six kills. Its acknowledgments and all exports equaled the file.
- 360 posts and imports had varied labels, units, zones and times. `variants` wrote 184 forms of a routes file, a workbook and a mapped CSV file.
- With the first fixes, 160 random gaps were filled in process: limits of ranges and rows, three orders, 503s and restarts. In 29 MQTT bursts of up to 27,000 messages, with pauses and kills, each loss was reported, and no report was false.
- 750 MQTT messages that a mapping could not read were stored with their last revisions once it was corrected, with two kills.

## Promises checked

These are direct tests on the real programs, mostly of one or two inputs each.

- **Held:** I1, I3, I4, I6, I11, I13, I15, I19 to I21, I26 to I28, I30, I32, I33, I35, I36, I38 to I40, I42 to I45, I48, I50 to I54, I59, I60, I62 to I69; U5, U11, U13, U17, U22 to U24, U26, U29, U36, U38 to U42, U44, U45, U47 to U49;
  D5, D8, D11, D15, D17, D20, D22, D23; A5, A10, A28, A41, A45; O2, O4, O8, O12, O14, O16, O17, O25, O26, O30, O36. Of A5, A45, O16 and O17, only the ordinary case was tested, and O12 only in km/h.
- **Broken:** I22, I24, I31, U4, U7, U16, U19, U25, U28, U30, U37, as above. I5 holds for an export, but see the leads.

## Leads

- One cell `0e0` or `9999e0` makes every plain 0 or 9999 of that input literal.
- `--speed-unit mph` has no effect on DATEX II. A column `A/P` with the cells `A` and `P` is still ignored, as in QP5.
- The labels `Intervallende` and `finish time` are read as start times. `site import` reads gzip data only under a name with `.gz`.
- A pulled CSV reply ignores the charset of its `Content-Type`, unlike a post.
- A `{{since}}` feed whose limit of rows is below those of `--overlap`, oldest first, should never advance, without a source's problem.
- After QP9's fix, a dry run of a directory lacks the offset of its source times, so it may omit values that would be stored.
- Random bytes in all large files of a young archive emptied it, without `state/archive.corrupt`. Its forecasts were probably all in the write-ahead log.
- Not tried: a broker without MQTT 5, a broker's crash between two saves, D4, D6, D25, D26, D29, A16 to A18, A35 to A39, and HAProxy.
