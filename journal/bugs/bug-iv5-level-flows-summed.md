# IV5: Sixteen intervals with extra rows are summed

State: fixed

**Found by** the independent tester `ingest-third`, a model. Level flows of 300 were stored as 900.

**Cause.** IW4's fix let the length of a cluster overrule its flows.

**Fix.** That part is undone.

**Test.** `tests/ingest/test_periods.py::test_level_flows_are_not_summed_between_whole_intervals`
