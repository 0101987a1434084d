# TC3: the supervisor's stalled output prevents restarts

State: fixed

Found by the independent tester `tool-changes`, a model.

- **Symptom:** with its output on a frozen disk, a killed site did not serve again within 25 s.
- **Cause:** the main loop wrote its log, and read the site's, before the restart.
- **Fix:** a background thread does both. That alone failed on a frozen disk: the launcher inherited the blocked file, and
  did not start. It now gets a pipe, which only the tester's script checks.
- **Test:** `test_stalled_output_of_the_supervisor_delays_no_restart` in tests/end_to_end/test_supervisor.py.
