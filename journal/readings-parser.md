# One parser for files and requests

The parser must import 2 million rows in 10 s and also run inside a 60 MB site. pandas, Polars and
PyArrow were ruled out by the second condition and not measured.

Every format produces flat arrays of samples; validation and aggregation are NumPy passes over them.
Timestamps and detector ids are numbered through a dictionary, so 2 million rows need 40,320 timestamp
parses, and the date order is decided from the whole file. That is necessary: the first 1,728 rows of
a real PeMS export are ambiguous.

| CPU to parse 2,016,000 rows of 5 columns, alternating runs on busy cores | Seconds |
|---|---|
| Every row through `Table.iterate_rows` | 9.52, 9.58, 9.68 |
| Regular batches as one flat cell list, sliced into columns | 5.82, 5.71, 5.71 |

The first version was expected to meet the target and missed it: 10.2 to 11.2 s for the whole command.
A batch with an empty, short or multi-line row still takes that path. What remains is creating and
converting 10 million Python strings; the NumPy passes take about 15%. A 50-row JSON request takes
0.37 ms, and an 8 MiB CSV request 0.5 s.

## Decisions

- **JSON uses the standard library.** orjson and msgspec refuse a whole document for one `NaN`, which
  Python clients write by default.
- **The period is inferred per detector, from the median gap.** With the smallest gap or the greatest
  common divisor, one misaligned row would make every other row an incomplete half interval. JSON
  gets no inference, since a live request is too short to tell.
- **A repeated daylight-saving hour is rejected row by row.** File order could resolve it, but not in
  a sorted file or one that holds the hour only once.
- **Many conflicting duplicates refuse the file.** With a row per lane, "the last row wins" would store
  one lane as the whole road.
- **The flow limit is loose** (100 vehicles/s), as the parser does not know a detector's lane count.
  The codes 255 and 999 are therefore plausible values, and need `--error-codes`.
- **DATEX II requests carry the site table as a second form part.** A table stored at the site would
  save bytes, but is more state to version and back up. A national table must be cut down to fit the
  request size.
- **Requests are limited in cells, not only bytes.** Short rows under a wide header are padded, and a
  7 MB body of 450,000 distinct timestamps exceeded the 5 s ingest timeout.

Respelling eight sample files in 267 ways found no silently wrong value. It found two needless
rejections, now accepted: wide headers in another letter case, and JSON numbers written as strings.

## A table library (0.4.0)

The target became 2 million rows in 2 s. Rules now run once per distinct text of a column, so the only work per
cell is splitting and dictionary encoding, and only that is given to a library.
`experiments/table_libraries.py`, 2,016,000 rows of 5 columns, two busy cores, three alternating runs:

| Splitter | Seconds | Peak MiB | Installed MB |
|---|---|---|---|
| Python `str.split` and a dictionary | 3.35, 3.42, 3.83 | 128 | |
| `numpy.loadtxt` and `unique`, one run | 3.62 | 115 | |
| Polars 2.2 | 1.92, 1.98, 2.23 | 170 | 170 |
| DuckDB 2.0 | 1.50, 1.64, 2.27 | 393 | 68 |
| PyArrow 27 (chosen) | 0.71, 0.73, 0.92 | 118 | 180 |

PyArrow is an extra, and a site never imports it. A block that it cannot split goes to the `csv` module, which
requests always use. The whole command, alternating on two idle cores:

| | 0.3.0 | With PyArrow | Without |
|---|---|---|---|
| Long | 5.38, 5.17, 4.82 | 1.60, 1.78, 1.58 | 6.02, 5.70, 5.18 |
| Wide | 2.56, 1.66, 1.73 | 1.07, 1.26, 1.00 | |

Without it the import is a tenth slower than before, in a quarter of the memory. Splitting runs in a second
thread, so the wall time is 0.23 s below the CPU time. Of the rest, the store takes about a third.

Two mistakes: giving the `csv` module PyArrow's 2 MB blocks, as a list per row, took 11 s; and an empty line every
1,000 sent each block down the row-by-row path (8.9 s, now 1.5 s). A file sorted by detector takes 2.2 s, and one
whose rows have a trailing separator that the header lacks 4.2 s.

The price of one reader for all tables: a 50-row JSON request takes 1.1 ms instead of 0.34 ms, spread over many
small steps. At a request per site and minute, that is half a percent of a core for 400 sites.
[source-description.md](source-description.md) replaces the decision above on the repeated hour.
