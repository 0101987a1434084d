# Inferring less from readings

## Problem
Release 0.4.0 misread ten ordinary files with exit status 0, and refused seven more without a usable remedy. All are
now in `tests/ingest/samples/`. Each misread came from a guess that no report mentioned. `ingest/` had 4,392 lines,
and was not to grow.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Parts of an interval in separate requests, without a stated period | Deleted (108 lines). A reply is true when it is sent. | Keeping recent rows summed five rows that had been reported as rejected to 500, and lost an accepted one. |
| The id of a repeated request | A hash of the key and the accepted readings | A hash of the body answered `accepted: 1` from the first result, for a row that had been `future`. The price: such a repeat writes its other rows again, and can overwrite a correction made in between; the reply counts that, and it can be undone. |
| An option against a header | The option wins, for units and zones | In 0.4.0 no option could correct `H Street`. |
| Several candidates for a quantity | A question, unless one is literally `flow`, `speed` or `occupancy` | Asking always would stop a live feed in the documented format that also sends `truck_count`. |
| `Avg Volume` alone | A question | It may be a mean over lanes or parts. |
| Brackets | A unit only if every word in them belongs to one. Beside a detector id, text without a hint of a unit is a name. | Searching them for unit words read `H Street` as veh/h. |
| A quality column | It applies to the quantity or column that its label names, else to the row | Guessing from its position: `a,status,b,status` is refused. |
| A coverage between 0 and 100% | The row is rejected until an option classifies it | `% Observed` stays valid, because its source completes the count. Nothing says so of a coverage. |
| Occupancy above 1 | Percent if half of the positive values exceed 1. Between 1% and half, a file is refused, and a request loses only those values. | Any value above 1 as proof: a few error codes would divide a whole file by 100. |
| An end time of 00:00 beside a date | Adjacent rows of the same detector, then the clock, then `--midnight` | Adjacent rows of any detector: in a file sorted by detector, both conventions put 00:00 between 23:45 and 00:15 of one date. |
| The repeated hour in a live feed | The pass whose *end* is within 30 minutes before the arrival | The latest pass that has begun: an hourly reading of the first pass arrives just after the second began. |
| Two equal rows in the repeated hour | Two passes, unless the input has other duplicates | Always a duplicate: two hours with 0 vehicles are common at night. |
| A lane column | It forbids corrections only if a detector has two values in it | Dropping the rule: one two-lane detector in ten stays under the general limit of a third. |
| Local hours that straddle a region's intervals | Rejected, with an interval that fits | Splitting each count in halves estimates every value. |
| A workbook's number 1.125 | Written as `1.125e0`, which no decimal mark affects | `1.1250` would prove a decimal point for the text cells. |

Still not detectable: hours from 1 to 23 of a partial day that are ends, and a percent feed whose values are all
under 1.

## Size
The fixes first took the package to 4,607 lines. It ended at 4,314, because a `Header` now carries its rows, title and
context, which every rule had taken as arguments; messages became templates; and JSON rows are plain dicts. No module
left the package. The dicts cost memory: the parser's peak for 100,000 rows rose from 14 to 25 MiB (`tracemalloc`).

## A live request
Instructions per request of 50 rows with flow and speed, from the body to the reply's fields, without the store
(`valgrind --tool=cachegrind`, the difference between 5 and 205 requests). Timings on shared cores varied by a factor
of two between runs, so they decided nothing.

| | 0.4.0 | Now |
|---|---|---|
| JSON | 6.82 million | 4.17 million |
| CSV | 7.11 million | 4.17 million |
| Import of a long table with PyArrow, per reading | 4,847 | 4,820 |
| The same without PyArrow | 15,657 | 15,391 |
| Import of a wide table, per reading | 2,172 | 2,163 |

The changes were counted only together: no inference across requests, no spacing for a single timestamp, no spool for
an input that fits one window, plain dicts, and cached label rules and detector index. Encoding a column with
`dict.fromkeys` cost the import without PyArrow 3%, and was reverted.

What remains is flat: a quarter is the layout, and no function has over 6%. Caching the layout by header was rejected,
because it also depends on the first rows, and a cached one would hide a feed that changes.

## Checks
25 samples were respelled in 1,223 ways. One kind gave a wrong value without a report: a DATEX II lane that the site
table did not list as a flow was left out of the sum. It is now rejected.
