# NW10: a new worker ran a release that was installed later

State: fixed

- **Symptom:** after an installation, a replaced worker ran the new files against the old server, and posts got 503.
- **Cause:** only the first worker was a fork. Later ones were new interpreters. Late imports, the dashboard and the weights were also read from disk.
- **Fix:** `release.py` keeps a compressed copy of the package's files, and imports from it. A later worker is a new interpreter that gets this copy.
  At first the server forked every worker, as described below; bug-gr1-worker-inherits-held-locks.md says why that was replaced.
- **Tests:** tests/end_to_end/test_installed_release.py, which fails without the fix, and tests/test_release.py.

Anonymous PSS per site in MB, from `journal/experiments/worker_fork_memory.py` with 3 days of history, on a busy machine. Ranges are of three runs.

| Design | One site | After a new worker | 8 sites under `cluster up` | After new workers |
|---|---|---|---|---|
| A new interpreter (before) | 60.3-60.8 | 73.3-73.7 | 40.9-41.5 | 58.0-58.6 |
| Fork from the server (chosen at first) | 60.2-60.6 | 59.0-59.6 | 41.9-42.1 | 41.2-41.8 |
| First attempt at that (one run) | 62.1 | 61.5 | 42.5 | 42.4 |
| That attempt with an idle third process, as a fork server needs (one run) | 68.2 | 69.6 | 47.0 | 47.9 |

A new worker's first 8 s take 0.18-0.19 s of CPU at one site, where they took 0.85-0.91 s. The copy is about 1.1 MB. A single site wins that
back, because its two processes now share the weights; the sites of a cluster shared those before, and share the copy. The first attempt also
copied the loaded weights, and imported `importlib.metadata` to pin the version number.

**Why no fork server.** It is the usual way to avoid a fork of a process with threads. But it keeps the original of every page that both
other processes change, which cost 4.5 to 6 MB per site, and its own death would need handling. A fork of the server must close its descriptors and
reset its signal handlers and logging. It could inherit a held lock of a C library; it would then publish nothing, and the server would replace it.
24 replacements at three replicas under requests gave no hang and no failed connection.

**Not built.** Mapping the files would cost no memory, but `cp` overwrites a file in place. Importing everything at the start would give every
site the replication code and PyArrow.

**Limits.** A third-party library that the server has not imported yet, and every one of a later worker, comes from the new installation, and so does the version number in a
first `/openapi.json`.
