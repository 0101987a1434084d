# IT5: A late detector in a punctual feed gets the wrong pass

State: fixed

**Found by** the independent tester `ingest-review`, a model.
One detector was live, and another 70 minutes late.

**Cause.** The delay was that of the request's newest row.

**Fix.** Each detector has its own. A delay that varies around an hour is a remainder of CN2.

**Test.** `tests/ingest/test_daylight_saving.py::test_late_detector_in_a_punctual_feed_is_rejected`
