# Finds in the clients and connectors (release 0.7.0, 17aebb9c)

The finder is the independent tester `connectors`, a model. Each script runs the unchanged programs, exits with 1 while its bug shows, and passes with `--control`.
Each case showed in at least 2 of 2 runs, and each control passed. Paths of code are relative to `src/splitcast/`, and the causes come from reading.
With the fix b87e76e8, every case passes but that of QB13. The notes in `journal/bugs/` have the present states.

## QB1. An import of one file per period stores 5-minute totals as one minute's count

- **Class:** Wrong answer, rank 1. **Promises:** I22, I60.
- **Trigger:** Plain use. `site import SITE_DIR drop/*.csv` in a region of minutes, where each of 288 files has one time.
- **Expected:** The refusal that the same rows get in one file.
- **Got:** Exit status 0, and a forecast of 99.8 for a true 20. The site reports no problem, and the only flag is `warming_up`.
- **Control:** The same rows in one file are rejected as `wrong_interval`.
- **Cause:** `find_file_period` sees one file at a time (`ingest/parser.py`), `parse_files` does not compare them, and no period guard follows imports.
- **Script:** `file_per_period_stored_as_interval.py`

## QB3. A CSV mapping loses all rows after an unclosed quote

- **Class:** Silent loss, rank 1. **Promises:** I10, I66.
- **Trigger:** Row 4 of 100 has the name `"Old Main St` in a column that the mapping does not read.
- **Expected:** 100 readings, as without a mapping.
- **Got:** "4 accepted, 0 rejected" from an import and from a post. A directory source stores 4, and reports no problem.
- **Control:** With the closing quote, all three store 100.
- **Cause:** `_iterate_rows` (`ingest/formats/jmespath_records.py`) uses a plain `csv.reader`, which makes the rest of the file one cell.
- **Script:** `mapped_csv_loses_rows.py`

## QB2. Files of finer rows replace each other without a refusal

- **Class:** Wrong readings, rank 2. **Promises:** I69, I70, and the import's check of its files against each other.
- **Trigger:** One import has a file per direction, with the same id and rows of 60 s, in a region of 300 s.
- **Expected:** The refusal "give other values for the same readings".
- **Got:** Exit status 0 without `--overwrite`, and 660 of 2,520 vehicles. The report calls the others duplicates.
- **Control:** A region of 60 s refuses the same files.
- **Cause:** `count_overlaps` (`ingest/samples/overlap.py`) compares a count of summed readings with half of a count of rows.
- **Script:** `finer_files_replace_each_other.py`

## QB4. A CSV mapping ignores a later header

- **Class:** Wrong readings, rank 2. **Promises:** I13.
- **Trigger:** Two concatenated tables, of which the second has `speed` before `count`.
- **Expected:** The flows 5 and 5, or a rejection. **Got:** 5 and 80. The second header is reported as an unknown detector.
- **Control:** The same order in both headers.
- **Cause:** `_iterate_rows` keeps the first header for the whole file.
- **Script:** `mapped_csv_loses_rows.py`

## QB5. A truncated reply counts as whole, and its ETag hides the rest

- **Class:** Loss, rank 2. **Promises:** U10, U17.
- **Trigger:** One reply without `Content-Length` or chunks ends early: JSON Lines within a line, or CSV at the end of a line.
- **Expected:** The next poll stores the rest. **Got:** 58 of 180 readings, and 304 in all later polls. The CSV causes no problem.
- **Control:** With `Content-Length`, the second poll stores all 180.
- **Cause:** `_read_response` (`sources/http_client.py`) takes any text that begins with `{` for self-delimiting, and the validators of an unframed reply are kept.
- **Script:** `truncated_reply_hidden_by_etag.py`

## QB6. A mapping that moves its times rejects both passes of the autumn hour

- **Class:** Loss of two hours a year, with a report, rank 2. **Promises:** I63, I64, U37.
- **Trigger:** `time_position = "within"`, and a file with both passes in order. By the code, `after` and `period_index` do the same, also with `max_delay`.
- **Expected:** 48 readings. **Got:** 24. **Control:** `time_position = "start"` stores 48.
- **Cause:** `convert_time` (`ingest/formats/mapped_times.py`) raises before any proof is considered.
- **Script:** `mapping_misreads_times.py`

## QB8. Dotted dates with the month first are stored in other months

- **Class:** Wrong readings, rank 2. **Promises:** I22.
- **Trigger:** A table from `03.01.2025` to `03.31.2025`.
- **Expected:** March, or a refusal. **Got:** Exit status 0. The first 12 days are stored in 12 months, and the others are rejected.
- **Control:** With slashes, all rows are stored in March.
- **Cause:** `_order_date_fields` (`ingest/samples/timestamps.py`) takes a dot for day first, and takes no proof from `03.13.2025`.
- **Script:** `mapping_misreads_times.py`

## QB9. In large XML, the documented `period_index` restarts at a block's boundary

- **Class:** Wrong readings, rank 2. **Promises:** U38. U51 admits that an expression sees less, but the import does not notice it.
- **Trigger:** `records = "//count"` and `period_index = "count(preceding-sibling::*)"`, in a file of 3.9 MB.
- **Expected:** All values at their times, or a refusal. **Got:** Exit status 0, with 18 wrong and 1,422 missing readings.
- **Control:** A file of 1.3 MB is read exactly.
- **Cause:** `iterate_blocks` (`ingest/formats/xml_stream.py`) removes the earlier siblings of an open parent.
- **Script:** `xml_block_shifts_index.py`

## QB10. Options beside a mapping are accepted and ignored

- **Class:** Wrong readings, rank 2. **Promises:** I22, I32.
- **Trigger:** `--mapping` with `--flow-unit veh/h --quality-column state --valid-quality 1`.
- **Expected:** The flow 20 alone, or a refusal. **Got:** 1,200, and the invalid row's 0. **Control:** Without the mapping, 20.
- **Cause:** `_create_sample_set` (`ingest/formats/mapped_format.py`) reads only a few options, and nothing refuses the others.
- **Script:** `mapping_ignores_options.py`

## QB11. A caching proxy hides a feed's updates after its outage

- **Class:** Loss, rank 2. **Promises:** U4, U10.
- **Trigger:** `http_proxy` names Squid 5.7 with Debian's default `refresh_pattern`. An `http://` feed with `Last-Modified` resumes after 5 hours.
- **Expected:** 10 updates. **Got:** None, and no problem. The feed gets one request; by that pattern, the copy stays fresh for an hour.
- **Control:** Without the proxy, all 10 are stored.
- **Cause:** `PUBLIC_HEADERS` (`sources/http_client.py`) lacks the `Cache-Control: max-age=0` that `region/downloads.py` sends.
- **Script:** `caching_proxy_hides_updates.py`

## QB14. With `absent_lanes = "zero"`, a rejected class counts as 0

- **Class:** Wrong readings, rank 2. **Promises:** U47.
- **Trigger:** One of a detector's two records has a null class, and is rejected as `malformed`.
- **Expected:** No sum. **Got:** 5 for 55 vehicles. **Control:** With the class, 55.
- **Cause:** `_count_rows` (`ingest/samples/lanes.py`) sees only the rows whose lane, time and period were valid.
- **Script:** `mapping_stores_wrong_values.py`

## QB15. A literal `Z` in `time_format` makes UTC times local

- **Class:** Wrong readings, rank 2. **Promises:** U39, by which `time_zone` applies to times without an offset.
- **Trigger:** `time_format = "%Y-%m-%dT%H:%M:%SZ"` in a region in Europe/Berlin.
- **Expected:** UTC, or a refusal. **Got:** Each reading is an hour early, without a report. **Control:** `%z` in place of `Z`.
- **Cause:** `strptime` matches the `Z` as text (`ingest/formats/mapped_times.py`).
- **Script:** `mapping_stores_wrong_values.py`

## Rank 3

| Id | Promise | Trigger and result | Control | Cause | Script |
|---|---|---|---|---|---|
| QB7 | I11, I22 | A mapping rejects 11 of the dates `01/11/2025` to `30/11/2025`, and blames daylight saving. | Newest first | `read_mapped` makes no second pass after a late proof. | `mapping_misreads_times.py` |
| QB12 | I24, U40 | `splitcast feed --mapping` refuses a period of 300 s in a region of minutes, which `site import` divides. | `--source-interval 300` | `read_readings_file` looks only at that option. | `minor_differences.py` |
| QB13 | A28 | With a used key and other rows, a dry run gets 200, and the post 409. | A new key | `preview_post` does not get the key. | `minor_differences.py` |

# What held

- **Sources and the client under partitions** (A41, A43, A45, U5, U7, U12, U13, U29, U30). `load_and_check.py` has three replicas, `mqtts://` and HTTPS through a CONNECT proxy, both with a client certificate, and a directory.
  In 2 runs with 34 partitions and kills, all replicas had exactly the 24,068 expected readings, 2,738 of them corrections. The step never went back in 10,971 forecasts.
  A third run, at 8c3230d5, added posts of up to 3,000 rows that are repeated after a failure and a correction (A46). It had 17 faults and 18 `SupersededError`s, and all 92,801 readings were right.
  That commit reads a directory's newest files before a failover's backlog. Two runs differed while the checker still corrected cells whose revision was in that backlog; it now waits for the last revision.
- **A replica that is cut off** (A33) refused posts, dry runs and six GET paths, and the client turned to another. A post that it held until the partition ended was read with the source's new unit.
- **`mqtts://`** (U13, U29 to U31) refused a wrong authority and a wrong host name. It lost none of 800 messages of QoS 1 and 2 in a restart of the broker and a kill of the site.
- **Proxies** with an encoded password, without a scheme, and with `no_proxy` by host and by port worked in dry runs.
- **`splitcast feed`** (C74, I24) stored the same as `site import`, and **the export read back exactly** (I3 to I5), in 9 setups with all three targets, mph, percent, parts, coarser rows and 9999.
- **The client** (A42, A45, A47) raised 401, 403, 409, 413 and 431 at once, also for bodies of 6 to 9 MB. Ids with `+`, `&`, `%`, spaces and accents worked in forecasts and the archive, and one with `+` in the series.
- Of 115 spellings of a mapped CSV and JSON file, only two gave other flows or times without a rejection of all rows: QB7, and `1.000` under the default `decimal_mark`.

# Leads

- After b87e76e8, 30 files of two rows each that are 120 s apart are still stored as minutes, although one file of that spacing is refused (QB1). `--source FILE` with `flow_unit`, beside `--mapping`, is still ignored (QB10). These two have no script.
- In one import, a whole day from 00:05 to 24:00 is read as end times, and the next day's partial file as start times. This was seen once, and follows the rule for single files.
- A pulled workbook is read like a file, so one with a single time probably bypasses the period guard, as in QB1.
- A CSV mapping reads the last of two columns with the same label. `time_position = "after"` moves an ISO interval back by one period. Both were seen once.
- An export with `--quantities speed` probably needs `--quantity` to be imported, as any table without flows does.
- A proxy's 407 for CONNECT is reported as "the reply is absent or is not HTTP (ProxyError)". A broker's refusal of a missing client certificate is "the connection to the broker was lost".
- `mqtt://` accepts `--ca-file` and a certificate, and uses no TLS.
- A feed whose mirrors alternate between two revisions would replace an operator's correction at each poll.
- At 8c3230d5, under those backfills on two busy cores, one replica logged its election 56 s late, and handed over twice as `worker_stalled`. The cause was not examined.
- Not tried: partitions longer than the MQTT keepalive, `{{since}}` under partitions, workbooks and DATEX II imports, `feed` under faults, a client that is used after `fork`, and an archive of many days.
