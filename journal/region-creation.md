# Creating 400 sites in under a minute

`taskset -c 20-27 splitcast region create DIR --sites 400` generates 806 million readings and writes
4 GB. All runs used 8 cores of a 32-core AMD EPYC (Zen 5) VM whose disk and other cores were busy.
The versions were not timed alternately, so the load is a confounder; it is listed.

| Version | Wall time (s) | CPU (s) | Load average |
|---|---|---|---|
| Keys and manifests in 16 threads; history in one process per core | 70 | 224 | 22 |
| Both in two processes per core | 65, 76, 183, 70 | 263 to 288 | 99 to 279 |
| The same, and each task gets only its own site | 36, 36, 35 | 212 to 216 | 56 to 96 |

- Threads were expected to overlap the fsync calls of the small files. On 4 cores that phase took
  38 s with 1 thread, 23 s with 4 and 20 s with 16, where it used one core's worth of CPU.
- In a profile of the history phase, commits took 29% of the time, hence two workers per core.
- The move to processes gained nothing at first: the task function was a `partial` over the whole
  manifest, which the parent pickled once per site.

What remains is mostly the traffic generator (demand hashing and Poisson sampling). Regions of fewer
than 16 sites use threads, to avoid starting interpreters for a few tasks.
