# GB1: a restore's `site delete` command splits a detector id at its comma

State: fixed

Found by an independent test, by a model.

- **Symptom:** the backup had deleted readings of the detector `A1, north`, and `site delete` refused the printed command. For the retired
  detector `a,b`, the command deleted the readings of `a` instead.
- **Cause:** the report joined the ids with commas, but `--detectors` is one line of CSV.
- **Fix:** every id is quoted. Quoting only where CSV needs it would not do: `a,b` means one detector if the manifest has that id.
- **Test:** `test_deletion_command_quotes_a_detector_id_with_a_comma` in tests/cli/test_restore.py.
