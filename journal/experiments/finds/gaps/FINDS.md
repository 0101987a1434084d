# Finds in the fixes of pulled sources and imports

The independent tester `gaps`, a model, read those fixes since a865c073, and found these at d6707280. Paths of code are relative to `src/splitcast/`.
Each script runs the unchanged programs, exits with 1 while its bug shows, and passes with `--control`. Each find showed in at least two runs. `journal/bugs/` has their states.

## QT11. One refused request closes a gap at a feed that limits its rows

- **Class:** Silent loss, rank 1. **Promises:** U16.
- **Trigger:** The feed sends its newest 1,000 rows, and answers one window of a gap of 30 hours with 429 or 401, without `Retry-After`.
- **Expected:** 5,490 readings. **Got:** 4,400 are missing, without a problem. **Control:** That window gets 503.
- **Cause:** `CatchUp` (`sources/catch_up.py`) then requests the whole gap up to the present, and checks only bounded replies for a limit. A success does not reset `_was_window_refused`.
- **Script:** `limited_feeds.py check_one_refusal check_three_refusals`. The second case, three 403s in a row, broke the first fix.

## QT1. A filter hides a feed's limit of rows

- **Class:** Silent loss, rank 2. **Promises:** U16.
- **Trigger:** The feed sends 1,000 records, sorted by detector, and the mapping's `where` omits 3% of them. The site was down for 30 hours.
- **Expected:** 10,626 readings. **Got:** 5,589 are missing, without a problem. **Control:** `where` omits none.
- **Cause:** `Poll.count_rows` counts after the filter, so `RowLimit` takes all but the largest of the limited replies as whole.
- **Script:** `limited_feeds.py check_filtered_rows`

## QT3. Messages that a mapping does not match are not kept

- **Class:** Loss of acknowledged messages, rank 2. **Promises:** U30, and the kept messages of docs/sources.md.
- **Trigger:** An MQTT source's mapping has a wrong field of the value or the detector, or wrong `records`, and is then corrected.
- **Expected:** 30 readings. **Got:** None. The wrong field of the value also causes no problem. **Control:** A wrong field of the time.
- **Cause:** `MqttPuller._parse_run` keeps no message whose rows are absent, or are all `missing` or `unknown_detector`.
- **Script:** `unkept_messages.py`. Its `check_renamed_field`, a field that the feed renames later, broke the first fix.

## Rank 2

| Id | Promises | Trigger | Got | Control | Cause | Script |
|---|---|---|---|---|---|---|
| QT2 | U16 | A feed sends 1,000 records by detector, of which a regular poll needs 915. The site was down for 4 hours. | 150 of 4,050 readings are missing, without a problem. | A poll needs 610. | A window of a quarter of the overlap counts as whole, even at the limit. | `limited_feeds.py check_tight_row_limit` |
| QT4 | U16 | A feed refuses ranges of over 75 minutes. The site was down for 20. | Each live poll gets 400. By the code, that lasts until the backlog has an hour. | Down for 5 minutes | `UrlPuller._observe_failure` skips only a backlog that exceeds the overlap. | `limited_feeds.py check_short_outage` |
| QT5 | U16 | Replies take 1.1 s, and five windows get 503. | One request per minute of the gap, instead of one per hour. It is a regression. | No failed window | Each failure halves the window, and only a reply within 1 s doubles it. | `limited_feeds.py check_window_after_errors` |
| QT6 | U30 | The broker is paused for 15 s while the source connects. Later a write stalls for 0.4 s in a burst. | The connection keeps MQTT 3.1.1, and the broker drops 2,980 of 4,000 messages, which is reported. | A pause of 5 s | `subscribe_topic` takes silence as a refusal of MQTT 5. | `broker_sessions.py check_paused_broker` |
| QT7 | I31 | With `--lane-count all`, an import fills a hole of 20 minutes, and lacks a lane. | 20 readings have the flow of one lane. | Its times follow the stored ones. | `accepts_corrections` applies to any time before the last, stored or not. | `imported_lanes.py` |
| QT8 | U7 | A URL's padded table is first read after its padding has ended, with a `Last-Modified` of 2 hours ago. | 117 zeros are stored. | The padding has not ended. | `UrlPuller._parse_pages` never passes `is_old`. | `padded_zeros.py check_expired_padding` |
| QT12 | U30 | Mosquitto has `max_queued_messages 100`. The source's process is paused for 2 s during 450 messages of 40 KB. | 240 are missing, without a problem, and 41 still after a restart. | The default of 1,000 | `WithholdingDetector` needs 500 consecutive ids. | `withheld_messages.py` |
| QT13 | U7, U28 | A directory's time zone is corrected before its archived files return, or during the upgrade from 0.7.0. | 300 of 360 readings keep the wrong value, without a problem. | The files return first, or no upgrade | `OptionChanges` takes its offset from the first scan, and assumes the current options if none are saved. | `changed_options.py` |
| QT17 | U16 | With the second fix of QT11, a feed sends only the first 4 hours of a range, and its older hours have more records. | 1,243 of 9,841 readings are missing, without a problem. It is a regression of that fix. | Equal numbers of records | A doubtful reply's halves replace its missing end, and are discarded after a larger reply. | `limited_feeds.py check_shortened_range` |

## Rank 3

| Id | Promises | What happens | Cause | Script |
|---|---|---|---|---|
| QT9 | U26 | After a padded file, a measured 0 in another publisher's file is omitted if that file is written 5 s before its minute ends. It is a regression. | `Padding` has one end time for the whole source. | `padded_zeros.py check_other_publisher` |
| QT10 | U7 | The last measured 0 of a padded table is omitted if the reply takes 3 s. It is a regression. | The reply's age is subtracted from the time of the request. | `padded_zeros.py check_slow_reply` |
| QT14 | I22 | A column `AM/PM` is ignored if its cells are `A` and `P`, have a no-break space, or are filled only twice a day. The afternoon is stored 12 hours early. | `find_meridiem_columns` looks only at five cells. | `meridiem_cells.py` |
| QT15 | | A forked process hangs in `Client.close`, in 3 of 2,300 forks, if threads of its parent use the client. | It waits for the lock of the parent's executor. | `forked_close.py` |
| QT16 | | After a restart on a disk that stays full, a URL without history is not polled: 19 of 19 readings are lost. | `store_polls` first waits for the write of its session. | `full_disk.py` |

## Checked without a find

- MQTT 5 took over a session of 0.7.0, and one of a restarted broker. Each then held 4,000 messages while the worker was paused (`broker_sessions.py`).
- The source fell back to MQTT 3.1.1 at a proxy that refused MQTT 5 in five ways: the codes 1, 2 and 5, a closed connection, and silence.
- Three replicas received 42,400 messages of 1.5 KB, most of them revisions, in 12 bursts. In each, the trainer or the source's process was killed or paused. All three exports had the last of all 10,987 values.
- With Mosquitto's defaults, 3,000 messages of 20 KB and their revisions survived a paused source.
- A running site polled a URL without history for 40 s on a full tmpfs, and then stored all readings.
- A feed that sends 1,000 rows needed 18 to 40 requests for a gap of 30 hours.

## Promises checked

- **Held:** U5, and U30 with a queue of at least 1,000 messages and MQTT 5.
- **Broken:** I22, I31, U7, U16, U26, U28, U30, as above.

## Leads

- The title "Volume report for the period ending 2027-01-09" now makes an import ask for `--time-position`. At a865c073 it did not.
- A range limit just above the overlap is found slowly, since each halving costs two failures whose delays double. 183 of 450 readings were still missing after 90 s.
- A kept message is deleted as soon as one of its rows is accepted, so a second correction of the mapping cannot add the others.
- After any change of a directory's options, an older file replaces the revisions of a file that was removed.
- An import that repeats one reading of a detector is not checked for omitted lanes at any of its times.
- Not tried: brokers other than Mosquitto 2.0.11, QoS 0 and 2, a broker with TLS, and a restore after a change of options.
- At a broker that ignores MQTT 5, each connection now waits for two timeouts of 10 s.

## What was read

The last commit read in `sources/`, `ingest/` and `client.py` is 28d19c57. With its sources, the cases of QT1, QT2, QT17 and the three refusals pass.
The others passed before that commit, except `changed_options.py check_upgrade`, which is QT13's open part.
The changes of `ingest/service.py` that split posts were read, but not tested. Not read: most of the fixes' tests, and the later changes of `storage/readings/posts.py`.
