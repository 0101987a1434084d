# Checkpoint size

At `baseline` each step wrote weights, serving weights and both Adam moments: 205 KB, or 42-45 GB
per site and day. With 400 sites on a contended virtual disk, 250-350 tasks waited for I/O and sites
saved 80-83% of their updates.

`experiments/commit_throughput.py`, 32 writers, one run on a quieter disk:

| Value size | Commits/s | CPU per commit |
|---|---|---|
| 230 KB | 2,300 | 0.54 ms |
| 115 KB | 2,672 | 0.44 ms |
| 58 KB | 2,770 | 0.41 ms |
| 8 KB | 3,418 | 0.35 ms |

The two flushes dominate, so a smaller value mostly saves bandwidth and wear, not CPU.

| Option | Arrays written per step | Decision |
|---|---|---|
| Everything | 4 | Replaced |
| Omit the moments | 2 | Kept: a restart every 2,000 updates changed the error by 0.0% |
| Also write only changed arrays | 1 + 1/16 | Kept: serving weights change every 16 updates |
| Save the moments rarely | - | Not built: restored old momentum would replay applied gradients |
| float16 weights | - | Not built: all-day updates are below its resolution |
