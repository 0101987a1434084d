# IT1: One detector's unit applies to all

State: fixed

**Found by** the independent tester `ingest-review`, a model.
`Detector 102: speeds in mph` converted the speeds of 101.

**Cause.** IY8's captions discarded their scope.

**Fix.** They were undone.

**Test.** `tests/ingest/test_titles.py::test_unit_of_one_road_is_not_applied_to_another`

It fails on the source before 154aa04.
