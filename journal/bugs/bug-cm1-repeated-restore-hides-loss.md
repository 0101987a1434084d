# CM1: a repeated restore hides `readings_lost`

State: fixed

Found by the independent tester `commands`, a model.

- **Symptom:** after an interrupted restore into a new directory and its repetition, 240 later posts were absent, and nothing said so.
- **Cause:** the second run took the first one's store for the site's own, and so for complete.
- **Fix:** a store without checkpoints whose version does not exceed the backup's counts as absent.
- **Cost:** a site that lost only its checkpoints, and got no reading since the backup, reports a loss after a restore. Its files are the same.
- **Test:** `test_repeated_restore_keeps_the_loss_that_a_neighbor_shows` in tests/cli/test_loss_reports.py.
