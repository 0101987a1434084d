# WK22: A hub that restarts during a backfill answers nothing for a minute

State: fixed

Found by the independent tester `scale`, a model. The first forecast of 36,000 detectors took 43 s.

**Cause.** The start screened the earlier posts that the files lacked, and the first forecast shared the GIL with new ones.

**Fix.** A large site's start adds only the newer readings, and gives the queue 0.5 s. Posts pause for the first forecast. The check of the posts' period, which took most of their time, no longer sorts a million indexes. The script took 26.6 s with the first change alone, on busier cores, and 14.0 s with all three.

**Cost.** Until the first forecast, a post waits up to 0.5 s.

**Test.** tests/worker/test_history_queue.py: `test_start_loads_every_file_after_a_long_import_for_one_detector`. The script is `scale/restart_during_backfill.py`.
