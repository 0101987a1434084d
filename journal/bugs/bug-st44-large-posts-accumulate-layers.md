# ST44: each repetition of a large post slows the next

State: fixed

Found by a model, while it fixed SE4.

- **Symptom:** 3,000 rows of 50 detectors took 0.09 s of CPU at the second post and 0.24 s at the 41st. The live feed waits for each of their transactions.
- **Cause:** a post of several operations keeps its own layer in case a later one overwrites. That layer stayed for at least a day.
- **Fix:** the last operation marks it as complete, and the next large post merges it. The 41st post took 0.07 s.
- **Cost that remains:** a large post that overwrites is a change of its own, so each adds a layer for 90 days.
- **Test:** `test_large_repetitions_accumulate_no_layers` in tests/api/test_readings_endpoint.py.
