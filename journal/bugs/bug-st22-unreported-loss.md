# ST22: lost readings raise no `readings_lost`

State: fixed, within the limits in docs/operations.md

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
