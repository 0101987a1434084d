# ST37: a wrong clock makes retention delete all readings

State: fixed

Found by the independent tester `storage`, a model.

- **Symptom:** One hour two years ahead, with one reading of that date, deleted 51,828 readings and the undo history.
- **Cause:** The only evidence for the date was the newest reading.
- **Fix:** A jump of the clock looks like a long outage. So a gap counts toward an age only after 30 days of readings have followed it.
  Until then nothing is deleted for it, and an export omits expired readings only while its own clock agrees. Cost: after an outage, expired
  and deleted values stay on the disk for up to 30 days of readings longer.
- **Test:** `test_retention_deletes_nothing_until_stored_readings_confirm_the_clock` in tests/site/test_history_loader.py.
