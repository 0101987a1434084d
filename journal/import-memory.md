# The memory of an import

## Problem
`site import` keeps every sample of a file in memory. A file that is too large ran for minutes, until
the kernel killed the process or an allocation ended in a traceback. Nothing was stored, but nothing
named the cause either. Figures are from a busy 32-core AMD EPYC VM.

| Input, one dry run | Readings | Peak MiB | Bytes per reading above the idle process |
|---|---|---|---|
| Long CSV, three quantities | 2.0 million | 249 | 107 |
| The same at 20 s, summed to minutes | 2.0 million | 265 | 116 |
| The same with every row twice | 2.0 million | 231 | 98 |
| Wide CSV | 4.0 million | 365 | 83 |
| One detector, so a timestamp text per row | 1.0 million | 230 | 195 |
| JSON | 0.5 million | 342 | 624 |
| `.npz`, three quantities | 4.0 million | 454 | 107 |

`benchmarks/import_readings.py --days 280` (20 million readings, 910 MB) peaks at 2,014 to 2,016 MiB.

## Options

| Option | Result |
|---|---|
| Validate and store batch by batch | Not built. It loses the date order of the whole file, each detector's period, the refusal of a row per lane in a file sorted by lane, the sums of finer readings across a boundary, and "nothing is stored if one file is unusable". |
| Write the samples to temporary files by day, then validate each day | Not built. It keeps all of those, but the period needs gap statistics over all days first, so it takes three passes and a merge of the reports. Requests share that code. `/tmp` may itself be memory. |
| Count the records first, and refuse a file that does not fit (chosen) | Memory stays proportional to the file. The remedy, a command per part, already worked. |

The count takes 0.18 s of CPU for 2 million rows, and 0.52 to 0.54 s with gzip. Whole dry runs
cannot resolve that: 10.1, 9.0 and 10.1 s before, 10.9, 9.4 and 9.0 s after, alternated. Nor can the
benchmark, whose runs took 15.3, 7.9 and 11.5 s before and 12.5, 19.5 and 10.8 s after.

The count stops at the limit. With a `memory.max` file that states 1 GiB, the 910 MB file was refused
after 1.3, 1.3 and 1.2 s, and its gzip form after 2.8 s. No kernel enforced that limit in the test.

The estimate is 120 bytes per reading, so a wide CSV that needs over 70% of the available memory is
refused although it would fit. It ignores distinct timestamp texts, which matter only for files of
one or two detectors; ten years of one detector need about 1 GB.

Four samples (long, wide, JSON, SUMO) were then respelled in 136 ways for `site import`, and a wide one
in 47 ways for `region create --target speed`. No value was misread. Full-width digits are reported as
invalid. `region create` refuses detector ids in another letter case, and names them.
