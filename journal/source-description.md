# One source description, in place of guessing

## Problem
Release 0.3.0 misread or refused 32 kinds of real export; they are now in `tests/ingest/samples/`. The
worst exited with 0: `08:00-08:15` became a UTC offset, `1200` seconds became noon, and columns for a
period, a unit or a quality flag were ignored. `region create`, `evaluate` and `feed` had no options.

## Design
`SourceDescription` is one struct. The command-line options, the query parameters, the OpenAPI text and
`sources.toml` derive from it. CSV, workbooks and JSON become cells and share one layout and one reader,
so a `duration_min` key in JSON means what the column means. Of the 27 reading cases, 21 give the right
values with the command that failed before, and 6 with the option that the message names.

| Question | Chosen | Rejected, and why |
|---|---|---|
| A fact that only a later row proves (date order, decimal mark, range or offset) | Read again from the start as soon as it is proved | Deferring every cell needs a second representation of times and numbers. A scan before each file doubles the usual cost. |
| A quality value that is not understood | Reject its row, and name the options | Refusing the request would let one new status stop a live feed. |
| A period column without a unit | Seconds or minutes, whichever equals the rows' spacing or the interval; otherwise refuse | Always refusing breaks feeds that send `interval=60` to a 60 s site. |
| An id of two parts | Inferred if exactly one ordered pair of columns and a separator gives the site's ids | Inferring a single column by content: row numbers match numeric ids. |
| A repeated daylight-saving hour | Per detector, two monotonic runs of similar length | Any backward step as the second pass: a correction looks the same. |
| `CET` or `PST` in a header | Refused until `--time-zone` is set | Files use them with and without daylight saving. |
| Coarser readings | Divided evenly, but only with `--source-interval` | Dividing whenever a row states a longer period would estimate values that nobody asked for. |
| Parts in separate requests | The store keeps parts and calls the same `sum_parts`; only for a stated period | A second store for parts would be outside the replicated log. |
| Saved descriptions | One `sources.toml`, selected by name | A default source would also convert a re-imported export. |
| Two operators with the id `1` | `--qualify-ids` publishes `SITE/1`, and the parser accepts `1` | Ids scoped by site would change the manifest, links and every API. |

## What failed
- `feed` first parsed a file at the region's interval, and so took three 5-minute rows for minute counts.
  An existing test caught it. The file now decides its own interval first.
- Evenly divided 15-minute totals were masked as a stuck detector, until screening learned about them.
- An undeclared 30 s feed with one time per request still has its first part stored as the whole. Nothing in
  that request tells; the second part is rejected with the name of the option.
- Three or four evenly spaced coarser rows without a stated period still pass as readings with gaps.

## Checks
Eight samples respelled in 427 ways gave no silently wrong value: every difference was a reported
rejection. 18,000 mutated inputs with random options raised nothing but `InputError`.

Hostile 8 MB bodies, CPU time and added memory of the parser:

| Body | First version | With limits |
|---|---|---|
| One CSV line | 0.5 s, 149 MiB | 0.02 s, 4 MiB |
| One XML tag with 750,000 attributes | 5.6 s, 227 MiB | 0.02 s, 2 MiB |
| A title of `occocc...` | Over 20 s in one regular expression | 0.03 s |
| 100,000 JSON rows, in a site | 49 MiB | 26 MiB, with rows as tuples |

`python -m benchmarks.large_requests`: four nested XML bodies are refused in 0.2 s, and 270,000 `d.m.Y H:M`
times are stored in 2.3-2.6 s while live posts take at most 0.11 s. A lone site with 70 MiB of private memory
peaked at 105 MiB for one large body, and at 132 MiB while it buffered four.
