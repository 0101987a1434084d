# GR1: a replacement worker inherited the locks of the server's threads

State: fixed

- **Symptom:** if a thread of the server held a lock when it forked a replacement worker, the worker's first thread to need that lock waited
  forever. With the import lock of the XML reader held, every XML post got 503. The worker still published forecasts, so it was never replaced.
- **Cause:** the fix of NW10 forked from a process with threads, and assumed that a deadlocked worker stops publishing. That is true only of its step thread.
  Both processes use import locks, OpenSSL's locks, and the class-wide lock of each `cached_property` in Python 3.11. The server's threads take them when
  they reload the configuration or serve a replica's link. The fault was found by reading, and forced in a test; it was not seen by chance.
- **Fix:** only the first worker is a fork. A later one is a new interpreter, as in 0.6.0, which imports splitcast from the server's copy of the release.
- **Test:** `test_new_worker_inherits_no_lock_of_a_server_thread` in tests/end_to_end/test_installed_release.py, which fails without the fix.

| Option | Result |
|---|---|
| Pause the server's threads for the fork | A thread inside OpenSSL or LMDB cannot be paused at a known point. |
| A template process without threads | It costs 4.5 to 6 MB at every site, all the time. If it is killed with the worker, only an unsafe fork or a new interpreter can replace it. |
| A new interpreter with the server's copy (chosen) | It inherits nothing, and costs memory mainly after a worker has failed. Its third-party libraries are the installed ones. |

Anonymous PSS per site and a worker's CPU time in its first 8 s, from `journal/experiments/worker_fork_memory.py` (one run each, on a busy machine):

| Design | One site | After a new worker | 8 sites under `cluster up` | After new workers | CPU of a new worker |
|---|---|---|---|---|---|
| Fork from the server (commit 927e7f77) | 64.2 MB | 62.5 MB | 42.6 MB | 42.1 MB | 0.20-0.25 s |
| A new interpreter | 65.5 MB | 88.9 MB | 42.7 MB | 65.8 MB | 0.80-0.85 s |

With the restart delay capped at 0.1 s, workers were killed 221 times at two sites without replicas, and 323 times at three replicas, under HTTPS requests
and posts. All 95,169 forecast requests got 200, no step went backward, no worker hung, and all 638 acknowledged readings were exported.
