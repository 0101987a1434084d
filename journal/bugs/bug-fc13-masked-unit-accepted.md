# FC13: An unrelated change accepts a masked wrong unit

State: fixed

Found by the independent tester `values`, a model. A deletion, an old post, a new detector, a failover after a snapshot
or a restore served 1,169 for 19.5.

**Cause.** Each discarded the snapshot, the only record of the level before the window.

**Fix.** The snapshot is keyed by detector id, checked against the readings, and part of replica snapshots and backups.
A masked detector keeps its carryover through any change; another loses it only if its oldest learned hour is replaced
(carryover.py). Replaying the whole store was rejected, since retention removes the evidence. The cost: a right feed
that was masked for a whole window needs `confirm-level` even after the wrong history is deleted.

**Test.** tests/history/test_carryover.py: `test_wrong_unit_that_fills_the_window_stays_masked`.
tests/site/test_screening_file.py: `test_file_outlasts_a_rewrite_and_a_change_of_detectors`.
