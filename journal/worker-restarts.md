# Replacing a worker, and the memory of a site

## Problem

After their workers are killed, 400 sites on 8 cores should be joint within 20 s. That allows 0.4 s of CPU time per worker. A replacement
was a new interpreter, because [a fork had inherited a held lock](bugs/bug-gr1-worker-inherits-held-locks.md). It took 1.5 s on a busy machine, and
shared no memory with its server.

## Options

| Option | Result |
|---|---|
| A faster start of the interpreter | Not built. The imports alone take 0.6 s. |
| A fork server without threads | Not built. It keeps the original of every page that both others change, which [was measured](bugs/bug-nw10-worker-of-another-release.md) at 4.5 to 6 MB per site, all the time. Whoever kills the server's children kills it too, and then the new interpreter is needed anyway. |
| A fork when the other threads' stacks show that they wait | Not built. A thread can wake between the check and the fork. |
| **A fork when the server has no other thread** | Chosen. No thread can hold a lock, and none can start before the fork. |

A server had two kinds of threads that were idle nearly always. The log's thread now ends when its queue is empty, and `start_process` replaces the
loop's pool, whose threads then end. It waits up to 0.2 s for that. If a thread remains, the child is a new interpreter, as before. That is always so
at a replica, and while the log's disk is stalled. **A new permanent thread in the server would make every replacement slow**;
`test_new_worker_is_a_fork_that_keeps_no_connection_of_the_server` fails then.

`python -m benchmarks.worker_restart --sites 16 --cpus 32`, both versions at the same time on a busy machine, two rounds each:

| | CPU time of a worker until all are joint, s | Until all are joint, s | PSS per site, MB |
|---|---|---|---|
| A new interpreter (5d818148) | 1.51, 1.47 | 5.1, 3.6 | 91, 93 |
| A fork (f0abd19f, which also maps the history from a file) | 0.29, 0.26 | 2.4, 2.3 | 64, 65 |

## Where a site's memory is

A site of 50 detectors with 28 days, after its first start, among 10 sites of one `cluster up`. Private pages in MB:

| Part | Before | After |
|---|---|---|
| The mapped history | 14.4 | 14.4 |
| The worker's C heap: arrays, TLS, and copied pages | 22 | 14.2 |
| The worker's Python objects | 16.6 | 16.6 |
| The server | 12.8 | 12.8 |
| **PSS of the site**, with 4 MB of shared pages | 72.9, 72.3, 72.7 | 65.3, 64.5, 65.6 |

- **Free heap.** Preparing a set of batches, every 32 s, has 7 MB of temporaries, which the allocator kept. The maintenance thread now calls
  `malloc_trim`. The page faults cost 0.02, 0.13 and 0.16 ms of a step of 5.3 ms, on a machine with twice as many busy threads as cores.
  One call after the start gained nothing, as the next set of batches undid it.
- **Copy on write.** The worker has only about 2 MB of Python objects of its own. But each process copies a third to a half of the 21 MB of
  objects that it inherits, since using an object changes its reference count. We guessed that new objects in the holes of inherited pages
  cause that, and filled the holes before the fork. There are only 2.4 MB of holes, and that gained 1 to 2 MB. It was not kept.

The whole history was resident only because the export of the screening state read every page. Since the file is mapped again after that, the same 10 sites
have 56.2 and 57.3 MB of PSS, against 77.6 and 78.0 for commit 5d818148 beside them. That is 2 to 3 minutes after the start, and more of the history
becomes resident as batches read it. The 4 MB of shared pages shrink with more sites.
