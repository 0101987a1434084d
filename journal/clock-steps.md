# Three unexplained results of the harness

**Problem.** Three results at `1de4986` had only a guessed cause, and their records had been deleted: 14 backward
steps in a run that a suspension of the VM hit, 7 failed requests in two backup windows, and one latency spike
after `full-disk`. The printed summaries were left. All runs below use the product at `fba595b`.

"Old" is the harness and generator before `e4b6ada`. "New" is `41bbfda`, in which faults, polls and requests share
one clock (`verification/clock.py`). `journal/experiments/wall_clock_step/` steps the wall clock of one process tree.

## Backward steps

**A suspension does not produce them, with either generator.** 10 sites, 6,000 requests/s:

| Event | Old: responses, P4 and P5 violations | New |
|---|---|---|
| The wall clock gains 90 s, then `kill-all`, then another 90 s | 1,469,803, 0 | 1,468,619, 0 |
| SIGSTOP of sites and generators for 90 s, and the wall clock gains another 90 s | 804,499, 0 | 803,117, 0 |

The first row did reproduce the other symptoms of that run in the old harness: a restart that "served" after
0.02 s, a window without requests, and false P8 violations. The new one measured 2.4 s and no violation.

**A difference between the generators' clock offsets does produce them.** One process's read of the wall clock was
delayed. 12 sites, 12,000 requests/s, three runs of 10 s each, alternating:

| Delay | Old | Old, with the measured offset error subtracted from the record | New |
|---|---|---|---|
| 0.2 ms and 0.4 ms | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| 1 ms | 14, 20, 20 | 0, 0, 0 | 0, 0, 0 |

As in the original run, none was flagged within a process. The count should grow with the square of a site's
request rate, and the four sites of the original run had the popularity ranks 1, 2, 3 and 5 of 400. A race in the
site would favor them too, but one thread serves all requests and reads the snapshot once for each.

**The guess about the origin of the difference is weak.** The two clock reads were at most 2 µs apart in 40 generator
starts and in 1,000 starts of a test program with a cold page cache. On two contended cores, 2 of 5,000 exceeded
0.2 ms, and none 0.3 ms. The original summary shows that the wall clock had gained about 10 s on the generators before
the long suspension, so the host was already adjusting it when they started. A step between the two starts has the
same effect as a delayed read. Which one happened cannot be established; a shared offset excludes both.

`pause-all` and `pause-machine` now keep this case in the harness. Both catch the broken build whose inputs do not
expire (26 and 47 violations after a pause of 10 s).

## Failed requests in backup windows

The backup's window ends 10 s after the backup, and the harness kills the same sites 0.07 to 0.25 s later. The
generator counted by the monotonic clock and the harness by the wall clock, so a forward step of more than that gap
moved the first failures of the kill into the window.

| Wall clock step | Old: failed requests in two windows | New |
|---|---|---|
| 0.08 s | 0, 0 (the first failure came 17 and 28 ms after the window) | 0, 0 |
| 0.2 s | 2, 12: only at the sites killed next, in the window's last 0.1 s | 0, 0 |

The original had 4 and 3, only at those sites, five minutes after the suspension. A clock step at that time is an
inference. The checker now lists failed requests with site, cause and time, and the harness prints any step.

Backups themselves caused no failure: 40 rounds of 3 backups at 30 sites on two cores, half beside two busy loops and
half on a disk with a 32 MB `fsync` loop, had 0 errors in 559,006 requests. A round took 1.5 to 12.8 s.

One more run shared its two cores with two other regions by mistake. A round of backups then took up to 190 s, 28% of
the requests failed, and 6 restored sites had not opened their port within the 10 s in which the harness expects a
503. No response was wrong.

## The spike after `full-disk`

Not reproduced. The original hit 396 of 400 sites at once, for at most 346 ms, while their cores were 55% idle and
2.7% of the requests were sent late. That points at the generators or the VM rather than at the four sites with the
full disk. Six repetitions at 400 sites on 11 cores had p99 1.5 to 4.0 ms and at most 49 ms. Their slow seconds
fell anywhere, also in windows without a fault. A real-time probe on each core saw no wakeup over 25 ms late.

The same schedule at `d0d4eed` on 16 cores had p99 0.8 ms and at most 15 ms. Over that hour the probe saw single cores
stop for up to 216 ms, which is of the right size for a stalled generator, but proves nothing about the original.
