# RB1: a detector that is retired after `--qualify-ids` has two ids

State: fixed

Found by the independent tester `upgrade`, a model.

- **Symptom:** `site export --detectors city/a` had 60 of 1,899 readings, a deletion left the others, and a plain restore revived deleted ones.
- **Cause:** only the manifest's detectors had aliases, while a chunk has `a` until a write renames it.
- **Fix:** an export and a restore also derive aliases from the qualified ids that they read. `--detectors` selects both ids of a detector that
  the manifest lacks.
  `/v1/archive` derives them from its layouts (`test_archive_has_a_retired_detector_under_its_qualified_id`, seen to fail).
- **Cost:** at a site with qualified ids, both commands read their chunks once more. An export of a period that was never written under the
  qualified id shows the former one.
- **Test:** `test_retired_detector_keeps_its_readings_under_both_ids` in tests/cli/test_changes.py, which failed without the fix.
