# CM5: one detector's backlog clears `readings_lost`

State: fixed

Found by the independent tester `commands`, a model.

- **Symptom:** the problem ended while 1,320 of 1,440 readings were absent.
- **Cause:** only timestamps were counted.
- **Fix:** each detector with a reading within 15 minutes of the gap must have all of its intervals.
- **Cost:** if a detector really has a gap there, the operator must delete `state/lost-readings.json`, as the remedy says.
- **Test:** `test_loss_remains_until_each_detector_is_sent_again` in tests/cli/test_loss_reports.py.
