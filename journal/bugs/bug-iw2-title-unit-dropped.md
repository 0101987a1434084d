# IW2: A title's flow unit is dropped

State: fixed

**Found by** the independent tester `ingest-second`, a model. `Unit: vehículos/min`, `Kfz/60 Minuten`, `veh/hora` and
`FZG/H` were read as counts.

**Cause.** The patterns lacked these spellings.

**Fix.** The first applies. The others, and vehicles per any number, are mentions. On a remark of that tester, a later
table under `Unit: vehicles` no longer inherits `veh/h`, and is rejected.

**Test.** `tests/ingest/test_titles.py::test_mention_needs_its_option`
