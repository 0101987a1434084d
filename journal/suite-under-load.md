# Tests that failed on a busy machine

Five tests failed in a run of the whole suite at a load average of 100 to 400, and passed alone.

| Test | Cause | Change |
|---|---|---|
| `test_id_with_a_comma_selects_only_its_detector`, `test_small_region_is_measured_without_violations` | All 125 port blocks were taken, since a module held the blocks of all its tests until its end. | A test releases its blocks when it ends. In a sample of 227 tests, a worker then held at most 5. |
| `test_changes_that_a_crashed_trainer_never_committed_have_no_effect` | `RLIMIT_FSIZE` also applies to the witness in `/dev/shm`. A limit of 0 that arrived during a commit made the follower delete its witness, so its restart counted as a reboot, and the election rightly waited for the third voter. | The limit is 8 bytes, which admits only the witness's number. With a delay of 0.35 s after each commit, the test failed before and passes now. |
| `test_new_worker_and_late_imports_use_the_running_release` | A new worker publishes its status just before it accepts calls, and a post in between gets a 503. | The test repeats that post, and checks that the worker was not replaced again. |
| `test_small_load_is_checked_and_its_region_can_be_reused` | Probably overload. After a slow start, all of the hub's streams post at once. With an injected stall of 6 s, 25 posts reached the ingest timeout of 5 s; the failed run had 24. Without the stall, they take 0.8 s. | The assertion now shows the posts' errors. |

No test asserts the result of the benchmarks' freshness probe. The three tests that run it pass when every probe times out,
and the small national load had no failed post, error or violation at 14 times of day.

## Duration

With `--dist loadfile`, xdist starts the files with the most tests first, so the slow end-to-end files started late. The longest took 347 s of a run
of 612 s. `tests/conftest.py` now names the files that start first, and the tests of old disk images have their own file.
