# The memory of an import

## Problem
Release 0.3.0 kept every sample of a file in memory, at 120 bytes per reading: 2,014 MiB for 20 million.
It counted the records first and refused a file that would not fit.

## Options

| Option | Result |
|---|---|
| Validate and store batch by batch | Not built. It loses each detector's period, the refusal of a row per lane in a file sorted by lane, sums across a boundary, and "nothing is stored if one file is unusable". |
| Spool, then validate by detector | Not built. Every rule is per detector, but a file sorted by time would be scanned once per group, and the store wants spans of time. |
| Spool, then validate by time (chosen) | Each batch is sorted by hour and written as 32-byte records. A window reads only its slice of each batch, so any row order costs the same. Periods need one more pass, for a histogram of gaps. The resulting matrices are spooled too. |

A request uses the same code; its spool stays in memory up to 4 MB. JSON, `.npz` and workbooks are loaded
whole by their libraries, so they keep the size check.

| Input, on a busy 32-core AMD EPYC VM | Readings | Seconds | Peak MiB |
|---|---|---|---|
| Long, 28 days of 50 detectors | 2 million | 1.8 | 129 |
| Long, 280 days | 20 million | 13 | 195 |
| Wide, a year of minutes | 26 million | 9.5 | 288 |
| Wide, a year of 2,000 detectors at 15 minutes | 70 million | 21 | 199 |

What still grows is a cache of timestamp texts, which stops at 600,000, and the parts of intervals that stay
incomplete. The cost is 45 bytes per reading in `TMPDIR`, which is memory where that is a tmpfs.

`site export` of those 70 million readings took 30 s and 641 MiB while it joined Python strings, and takes 5.6 s
and 142 MiB with NUL-padded byte fields in batches. One day or one detector of them takes 0.5 s.
