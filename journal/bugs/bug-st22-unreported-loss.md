# ST22: lost readings raise no `readings_lost`

State: partly fixed

Found by the independent tester `known`, a model.

- **Symptom:** A rollback went unreported without neighbors, right after a post, and after a kill at the next start.
- **Cause:** The evidence was inside `state/`, was saved a step late, or was overwritten before the finding was saved.
- **Fix:** The worker writes the store's version to `marker/readings.mdb` before it confirms, and saves a finding before its first step. If
  the whole site directory is rolled back, only a neighbor has evidence. Without one, the site cannot tell that from a long stop.
- **Open:** no fix is possible. A machine that returns to its image, and one that was off since that image, have the same bytes and the same
  clock, and only the first has lost readings. A marker outside the site directory would help only if that directory alone is rolled back.
- **Test:** `test_site_without_a_neighbor_reports_a_rollback_of_its_last_post` in tests/end_to_end/test_data_faults.py.
- **Expected failure:** `test_site_without_a_neighbor_reports_a_rollback_of_its_directory`.

Since 0.7.0 a copy of the marker in memory proves such a rollback, so that test passes. After a reboot the site reports the span as unverified: [loss-reports.md](../loss-reports.md).

**Checked again.** The argument shows that a rollback cannot be *proven*. It does not keep the site from saying so, and two of the three unreported cases needed no more.

- A start within one interval of the copy, or with a clock that is behind, was exempt. Now only a start right after a restore is. Cost: a site that no neighbor verifies reports `readings_unverified` after every reboot, however short.
- Replicas never reported it. An election without a majority of verified voters draws a new era. So a trainer whose last step is from an earlier era commits the report before its first step, unless a neighbor has seen that last step.
  Cost: the command `RecordGap` in the log, and the same warning after a reboot of most voters that no neighbor verifies.
- **Open:** the neighbors saw the copy's last step, and nothing later. That equals a power cut of the whole region, after which every site would have to be dismissed by hand. A resumed snapshot of a machine's memory also has the markers in memory.

Tests: `test_rollback_is_reported_however_recent_its_copy_seems` and the expected failure `test_rollback_to_the_last_step_that_a_neighbor_saw_is_reported` in tests/cli/test_loss_reports.py, and
`test_start_of_copies_is_reported_until_it_is_verified_or_dismissed` in tests/end_to_end/test_replicated_loss.py.
