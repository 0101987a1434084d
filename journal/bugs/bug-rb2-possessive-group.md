# RB2: On Python 3.11.2, units in brackets are ignored or refused

State: fixed

- **Found by** the independent tester `upgrade`, a model.
- **Symptom.** With Debian 12's Python, a unit row `[veh/h]` was ignored, so flows were 60 times too high, and `Speed (km/h)` was refused. 0.5.0 has it too.
- **Cause.** That version does not rewind the failed last iteration of a possessive group, which `UNIT_WORDS_PATTERN` in `ingest/labels.py` had.
- **Fix.** Atomic groups, also for the quoted cells of `region/table.py`. The finder's script, and the tests of `tests/ingest` and `tests/region`, pass on 3.11.2.
- **Test.** `tests/ingest/test_labels.py::test_no_pattern_has_a_possessive_group`, which failed without the fix. It checks the pattern, since later versions hide the effect.
