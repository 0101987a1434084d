# Does a site's memory grow?

## Problem
In a one-hour soak at 1de4986, the largest PSS was 37.7, 41.9 and 43.9 MB at minutes 1, 35 and 60.
We guessed copy-on-write of the pages that `cluster up` shares among its sites.

## By mapping
A 100-minute soak of 0.2.0, means of 9 sites in MB:

| Minute | 2 | 4 | 30 | 60 | 100 |
|---|---|---|---|---|---|
| Heap, PSS | 13.07 | 14.13 | 14.63 | 14.75 | 14.89 |
| Heap, RSS | 17.00 | 18.05 | 18.53 | 18.65 | 18.79 |
| Other anonymous memory, PSS | 21.54 | 21.45 | 21.58 | 21.59 | 21.60 |
| Checkpoint map | 0.46 | 0.55 | 1.81 | 1.84 | 1.87 |
| Reading map | 0.76 | 0.95 | 1.10 | 0.90 | 0.72 |
| Libraries, PSS | 1.34 | 1.34 | 1.36 | 1.35 | 1.36 |

The guess was wrong: copy-on-write would raise PSS towards RSS, and their difference is constant.
The checkpoint map fills with the audit log for 30 minutes. The heap then gains under 4 KB per minute,
of which 2.4 KB are the scorer's predictions, which stop at 180 origins.

The earlier rise of 2 MB did not recur in this run. The file-backed part of PSS moved by up to 2 MB between samples, with
the page cache and with other processes that map the same libraries, and the largest of 9 sites picks up
that noise. `benchmarks.soak` now also prints anonymous memory, and an hour of 0.3.0 showed the effect: from
minute 50 to 60 the largest PSS rose from 41.7 to 44.0 MB, while anonymous memory stayed at 50.87 MB.
None of that run's 1.6 million requests failed.

## Beyond 180 origins
Three sites ran for 56 minutes with 10 s intervals and 50 ms steps, at 100 requests/s each. That is 336
origins and up to 67,000 steps, or 5 to 9 hours of a default site. One of them:

| Minute | 10 | 20 | 30 | 40 | 50 | 56 |
|---|---|---|---|---|---|---|
| Python's allocated blocks | 163,730 | 164,733 | 165,264 | 165,599 | 165,683 | 165,728 |
| Anonymous PSS, MB | 46.39 | 46.75 | 46.83 | 46.85 | 46.85 | 46.86 |

From minute 34 on, the block count varies by about 200 without a clear trend. Another site's heap grew once
more, by 0.3 MB at minute 52, while its allocated bytes did not. Days have not been run.
