# Finds in the second fixes of pulled sources and imports

The independent tester `windows`, a model, read the fixes of QT1 to QT17, and found these at 28d19c57. Paths of code are relative to `src/splitcast/`.
Each script runs the unchanged programs, exits with 1 while its bug shows, and passes with `--control`. `journal/bugs/` has the states of the finds.
The feeds' long outages are steps of the site's wall clock, made with `../pulls/clock_shim.c`. The cases of QY5 use no step.

## QY5. A short gap causes 25 requests a second at a healthy feed

- **Class:** Endless catch-up, rank 1. It is a regression. **Promises:** U10, U16.
- **Trigger:** Two polls fail soon after a start. If the mapping has a filter in `records`, a restart of 5 minutes suffices.
- **Expected:** 4 requests in 20 s, as at a865c073. **Got:** 451 to 739, until the feed has published up to the gap's end. After the restart, no problem shows.
- **Control:** No poll fails, or the mapping has no filter.
- **Cause:** In `CatchUp` (`sources/catch_up.py`), the missing end of a half becomes a window with the whole overlap. That is doubtful, and its newer half lacks the same end.
- **Repeated:** In 6 runs. **Script:** `healthy_feeds.py check_late_feed check_stalled_feed check_restart`

## QY1. A feed that refuses an empty range is requested forever

- **Class:** Endless catch-up, rank 2. It is a regression. **Promises:** U10, U16.
- **Trigger:** The feed answers 404 for a range without records, and has none for some hours of its outage.
- **Expected:** 17 requests in 60 s and no problem, as at a865c073. **Got:** 70 requests, of up to 7 hours, and lasting `source_behind` and `source_refused`. **Control:** The status is 200.
- **Cause:** The request up to the present that follows each refusal has the most records, so it is doubtful and never closes the window.
- **Repeated:** In 2 runs. **Script:** `healthy_feeds.py check_empty_range`

## QY2. A short gap shrinks the windows of all later gaps

- **Class:** Slow catch-up, rank 2. It is a regression. **Promises:** U16.
- **Trigger:** A reply takes 1.1 s. Outages of 5 and 3 minutes precede one of 12 hours.
- **Expected:** 12 windows. **Got:** Windows of 1 to 6 minutes; about 1,700 of 2,157 readings are missing after 45 s. **Control:** Only the long outage.
- **Cause:** `WindowLength.observe_doubt` derives the length from the short gap, and keeps it as the limit for slow replies.
- **Repeated:** In 2 runs. **Script:** `healthy_feeds.py check_slow_feed`

## QY3. Messages of other operators evict the unreadable ones

- **Class:** Loss of acknowledged messages, rank 2. **Promises:** U30, and the kept messages of docs/sources.md.
- **Trigger:** A shared topic has one dead detector of the site, and 900 messages of other operators in each of 12 updates.
- **Expected:** A corrected mapping adds 20 readings of unreadable messages. **Got:** None, and a store of 12.5 MB instead of 1.4 MB. **Control:** No dead detector.
- **Cause:** After one message without a value, `UnreadableMessages` saves all that have no accepted row, within the same limit.
- **Repeated:** In 2 runs. **Script:** `healthy_broker.py check_evicted_messages`

## Rank 3

| Id | Promises | What happens | Cause | Script |
|---|---|---|---|---|
| QY4 | U10 | A feed that sends whole days gets about 35 requests for a gap of 6 hours, and 3 at a865c073. It ran once. | Each reply ties with the largest, so the windows shrink. | `healthy_feeds.py check_whole_days` |
| QY6 | I22 | A column `am_pm` that is blank, or has 0 and 1, rejects the hours 1 to 12, even of ISO times with a negative offset. It is a regression. | `COMPLETE_CLOCK_PATTERN` accepts only `+`. | `meridiem_label.py` |
| QY7 | U16 | After the first fix of QY1, its feed causes a false `source_dropped`. If it also sends only 1,000 records, 1,433 of 2,439 readings before the hole are lost. | After two refusals, all windows are requested up to the present. | `healthy_feeds.py check_empty_range check_limited_feed` |

## Checked without a find

- Mosquitto delivered 8 updates of 1.2 MB among 1,600 messages of QoS 0, and none was lost. The source connected again after each update (`healthy_broker.py check_bursts`).
- A quick feed without limits needed 5 to 10 requests for a gap of 12 hours.
- Unix times and a correct `AM/PM` column beside times of 24 hours are read as before.

## Promises checked

- **Held:** U30 without a change of the mapping.
- **Broken:** I22, U10, U16, U30, as above.

## Leads

- A half has no overlap, so it may be empty. A feed that answers an empty range with the status 200 and a message may then cause a lasting `source_malformed`.
- An import with `lane_count = "all"` that shares its first time with the last stored one may lack a lane throughout. A correction in the middle of the stored times cannot remove a lane.
- With `--overlap 0` and without `{{now}}`, a feed whose period exceeds the interval may cause a false `source_dropped`.
- A `Last-Modified` that is hours too early may make the zeros of a closed road count as padding.
- Not tried: directories, replicas, full disks, other brokers, and the splitting of posts.

## What was read

The last commit read in `sources/` and `ingest/` is 1090af59. With it, the cases of QY2 to QY6 pass, as do five cases of `../gaps/limited_feeds.py`.
QY1's loop has ended, but `check_empty_range` and `check_limited_feed` still show QY7. Not read: most of the fixes' tests, and `client.py`.
