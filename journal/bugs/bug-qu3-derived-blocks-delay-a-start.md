# QU3: Deriving changed blocks delays a whole site's start

State: fixed

Found by the independent tester `values`, a model, as a regression of [WK8](bug-wk8-null-forecasts-after-a-change.md). With 6 changed blocks of 28 days, a site of 1,800 detectors answered only after 15.8 s, instead of 1.7 s.

**Cause.** A start screens the derived blocks one after another, before its first step. Its limit counted blocks, and not their readings.

**Fix.** A start derives at most 13.5 million readings, which are two full blocks with 28 days of minutes. Beyond that, the builders get all changed blocks.
Screening them in child processes was rejected: the server replaces a worker that only waits, and the gain depends on the number of cores.

**Cost.** After a larger change, those blocks are `null` until they are built, as before. A smaller one still delays the start by up to 5 s.

**Test.** tests/worker/test_history_queue.py: `test_start_leaves_the_changed_blocks_of_a_long_history_to_the_builders`. The script is `values/derived_start_delays_site.py`.
