# Finds in site tables, waiting rows and gaps of pulled sources (PS)

The finder is the independent tester `tables`, a model. Each script runs the unchanged programs, exits with 1 while its bug shows, and passes with `--control`.
Paths of code are relative to `src/splitcast/sources/`. Each find showed in 2 of 2 runs at 1bb29e40, and each control passed.
The fixes of QJ2, QJ4, QJ5 and QJ6 were tried on a copy, in process only. With them, their tests and five test files of sources passed.

## QJ1. A replaced file loses its waiting rows

- **Class:** Silent loss, rank 2. **Promises:** U26, and "Rows that wait" in docs/sources.md.
- **Trigger:** Each upload is named `measured.xml`. Its records get a new version five uploads before the table does.
- **Expected:** 6 readings. **Got:** 4 are missing. `source_waiting` ends, and no `source_dropped` follows. **Control:** A name per upload.
- **Cause:** A directory keeps only the name of a waiting file, and `_forget_file` (`directory_source.py`) drops its wait.
- **Fix:** Hold its unmatched records in `HeldDocuments`, as a URL does. This was not tried.
- **Script:** `waiting_rows.py check_replaced_file`

## QJ2. A URL's held record replaces a value that a later reply has repeated

- **Class:** Wrong reading, rank 3. **Promises:** U7, and "a waiting row never replaces their values".
- **Trigger:** A reading is sent as 10, as 11 with an unknown record version, and as 10 again. It leaves the feed before the table arrives.
- **Expected:** 10. **Got:** 11. **Control:** The third value is 12.
- **Cause:** `UrlPuller` (`http_source.py`) records no repetitions while it holds documents. `MqttPuller` does.
- **Fix:** `poll.records_repetitions |= bool(self._held)` in `_hold_records`.
- **Script:** `waiting_rows.py check_repeated_value`

## QJ3. Stored files wait for ever after a restart

- **Class:** False warning, rank 3. **Promises:** U27, U28.
- **Trigger:** A directory has files of five record versions, and one table file that is replaced. The site restarts.
- **Expected:** No problem. **Got:** `source_waiting` for a file whose readings are stored. **Control:** Four versions.
- **Cause:** `MAX_SAVED_VERSION_COUNT` (`site_tables.py`) is 4, and a restart reads all files again.
- **Fix:** A higher limit postpones it. This was not tried.
- **Script:** `waiting_rows.py check_former_versions`

## QJ4. The padding after a row that has waited is stored

- **Class:** Wrong readings, rank 2, a regression of 960a3695. It passes at e571398c and with 0.7.0. **Promises:** U26, and "Rows that wait".
- **Trigger:** The feed's clock is a minute ahead. Its file has one future row with traffic, and then zeros for up to 15 minutes. No upload replaces it.
- **Expected:** No zero. **Got:** All 13, each at its time. **Control:** The feed's clock is right.
- **Cause:** With `is_retry`, `find_wait` (`documents.py`) takes no span of up to 15 minutes for padding. Held messages have the same call.
- **Fix:** Pass `is_retry` for a file only if its future rows had no traffic. With a clock that is over 3 minutes behind, measured zeros at a file's end then count as padding.
- **Script:** `waiting_rows.py check_padding_after_wait`

## QJ5. A source stops after a clock that was ahead is corrected

- **Class:** Stopped source, rank 2. It passes with 0.7.0. **Promises:** U14, U16.
- **Trigger:** A `{{since}}` source opens a gap while the clock is a day ahead, here after one 503. The clock is corrected while the gap is open. The feed refuses a start after the end.
- **Expected:** 510 readings. **Got:** 480 are missing, with `source_refused`, also after a restart. By the code, that lasts until the clock reaches the gap's end. **Control:** The clock is right.
- **Cause:** `get_position` (`catch_up.py`) returns the gap's end, so `{{since}}` is in the future. The failed live poll then disables the catch-up.
- **Fix:** Limit the ends of gaps to the present in `get_position`.
- **Script:** `gaps.py check_corrected_clock`

## QJ6. An empty body with the status 200 closes a gap's window

- **Class:** Silent loss, rank 2. It is a lead of `pulls`. **Promises:** U16.
- **Trigger:** A CSV feed with a mapping answers one request for a gap without a body. 0.7.0 requests no windows.
- **Expected:** 510 readings. **Got:** 179 are missing, without a problem. **Control:** The status 503.
- **Cause:** `_check_page` (`http_pages.py`) accepts an empty set of names.
- **Fix:** Refuse a first CSV page without a header. A feed that answers an empty window that way would keep its gap open, unless the attempts are limited.
- **Script:** `gaps.py check_empty_body`

# What held

- **DATEX II at three replicas** (U5, U7, U16, U20, U26, U30). `load_and_check.py` pulls a URL, a `{{since}}` URL, a directory and MQTT. Each table comes after its data, and moves the indexes.
  Three runs, one of them with DATEX II 3, had 10 changes of the table, 15 partitions, 6 kills and 12 clock steps of up to a day.
  Each replica had exactly the 7,104 expected readings, with 560 corrections. The control was not run.
- **File readers against 0.7.0**, in process. 364 variants of 11 samples, as spreadsheets and editors save them, covered CSV, JSON, JSON Lines, XML and DATEX II, 9 of the samples with a mapping.
  Nothing crashed. Two results differ, both for the better: a mapped CSV with the day or the month first is now read whole (QB7).
  In both releases, a mapping without `decimal_mark` reads `1.000` as 1.

# The three changed tests

- `test_since_follows_the_newest_stored_reading_across_a_restart` has the same assertions. test_catch_up.py covers the long outage that its old data implied.
- `test_site_table_is_fetched_rarely_and_again_for_a_new_version` still compares exact lists of problems and readings.
- `test_new_interval_rewrites_only_the_last_segment` **was weaker**. The removed function's logic lives on in `_derive_state`. A mutant that takes the oldest segment's time passed 65 related tests.
  The assertion is now back, on `read_saved_source`, and the mutant fails it.

# Leads

- A table that changes without a new record version is not fetched early if it only removes a lane. If it moves indexes, a restart reads old files with it.
- QJ1 probably also applies to rows that wait for the clock.
- One own detector that no table describes makes every document wait.
- Not tried: the other leads of `pulls`, restores with held records, parts in DATEX II, and large tables.

The last commit of main that was read is 1bb29e40. Of `sources/`, the HTTP client, most of `http_pages.py`, the credentials, the MQTT subscription and `process.py` were not read. They have not changed since e571398c.
