# IV10: Units that agree are rejected

State: fixed

**Found by** the independent tester `ingest-third`, a model. This affected the cell `veh/h, s`, and a later `Unit:
vehicles` above the label `flow (veh/15min)`.

**Cause.** The fixes of IW7 and IW2 ignored a complete unit in the cell or the label.

**Fix.** Such a unit decides.

**Test.** `tests/ingest/test_titles.py::test_consistent_remark_rejects_no_reading`
