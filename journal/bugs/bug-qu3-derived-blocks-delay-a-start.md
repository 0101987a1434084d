# QU3: Deriving changed blocks delays a whole site's start

State: fixed

Found by the independent tester `values`, a model, as a regression of [WK8](bug-wk8-null-forecasts-after-a-change.md). With 6 changed blocks of 28 days, a site of 1,800 detectors answered only after 15.8 s, instead of 1.7 s.

**Cause.** A start screens the derived blocks one after another, before its first step. Its limit counted blocks, and not their readings.

**Fix.** A start derives at most 6.75 million readings, which are one full block with 28 days of minutes. Beyond that, the builders get all changed blocks.
The first limit was twice that. The tester's site then answered after 6.9 s with two changed blocks, although their builds take only 5.4 s. So that limit now applies only from 400 million readings, where a build's pass over the store is the larger cost.
Screening them in child processes was rejected: the server replaces a worker that only waits, and the gain depends on the number of cores.

**Cost.** After a larger change, those blocks are `null` until they are built, as before. A smaller one still delays the start by up to 2.5 s, or 5 s at such a hub.

**Test.** tests/worker/test_history_queue.py: `test_start_derives_few_readings_unless_a_build_is_slow`. The script is `values/derived_start_delays_site.py`.
