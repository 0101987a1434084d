# SV19: the feeder drops the occupancy unit

State: fixed

- **Found by** the independent tester `clients`, a model.
- **Symptom.** A replay with `--occupancy-unit fraction` lost a jam's 30 readings (`feeder_occupancy_unit.py`).
- **Cause.** It posted converted values without their unit, so the site inferred it again.
- **Fix.** It states the unit and the period.
- **Test.** `tests/end_to_end/test_feed.py::test_replay_keeps_the_stated_occupancies_of_a_jam`
